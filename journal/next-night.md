# The next night, and the start of a large job

**Problem.** A night that changed 2% of its inputs still parsed, sent, hashed, located and looked up the whole graph. With 2,000,000
steps, its first assignment came after 5.3 s, later than that of the cold run. The targets were 0.15 s for the whole next night of
200,000 steps, and a first execution after 0.4 s (next night) and 0.3 s (cold) with 2,000,000.

## Measurements

One virtual machine with 8 AMD EPYC vCPUs and 31 GiB, on a busy host, runs the client and 8 nodes of one slot. The graphs are those of
`hashfold-bench audit --data-size 1GB` and `audit --steps 2000000 --input-size 512B`. Each series starts a copy of a cluster that e766293
uploaded to, and calls `hashfold run` on the cold graph, on the same graph again, and on the next night. The builds alternate, apart
from the first new series of 2,000,000 steps. *New* is 783bb53 without its handling of `file` lines and lost disks, and includes other changes to
the engine. These runs compared only counts and prices; a separate run of the benchmark on 5 nodes checked every answer.
Times are in seconds from the client's start, and a first assignment is read from the coordinator's log.

| steps | run | until | e766293 | new | target |
| --- | --- | --- | --- | --- | --- |
| 200,000 | next night | end | 0.85, 0.90, 0.83 | 0.34, 0.34, 0.34 | 0.15: missed |
| | | first assignment | 0.54, 0.54, 0.50 | 0.09, 0.07, 0.07 | |
| | unchanged | end | 0.44, 0.50, 0.45 | 0.13, 0.09, 0.08 | |
| | cold | first assignment | 0.34, 0.49, 0.60 | 0.44, 0.44, 0.38 | |
| 2,000,000 | next night | end | 7.6, 7.4, 6.5 | 2.2, 2.5, 1.9 | |
| | | first assignment | 5.1, 5.0, 4.2 | 0.92, 1.12, 0.83 | 0.4: missed |
| | unchanged | end | 3.1, 3.5, 2.8 | 0.66, 1.23, 0.58 | |
| | cold | first assignment | 4.9, 4.8, 4.2 | 0.26, 0.15, 0.11 | 0.3: met by the prefix |
| | | plan of the whole graph | 4.9, 4.8, 4.2 | 4.9, 4.6, 4.6 | |

- The next night of 200,000 steps spends about 0.2 s executing. Its last step sums 2,000 maps of 64 KiB on one node.
- With 2,000,000 steps it spends 0.1 s in the client, 0.15 s copying hashes, 0.2 s filling a state for each step, and 0.45 s in a
  planner whose vectors have an entry for each step.
- The serial phases of a cold submission are not measurably shorter here. They are bound by the first touch of new pages, which was 44% of
  the parser's samples. The same parser took from 1.0 to 3.4 s for 2,000,000 steps, apparently by how recently the free pages were used.

## Designs for the next night

| question | chosen | rejected |
| --- | --- | --- |
| What does the run contain? | The whole graph, with inherited values filled in by one pass. Losses, checks and faults need no new case. | Only the changed steps, with stubs for their inputs. It alone could reach 0.4 s. But a lost stub needs a restart, and a check that executed one would record a false fault. With 2,000,000 steps, a quarter of them would be stubs anyway. |
| Where do unchanged values come from? | The coordinator's memory. | Looking up the inputs of changed steps: by our count 25,000 of 200,000 steps, and 500,000 of 2,000,000. A stored manifest would survive a restart, but is another object to root, pack and remove. |
| What is stored? | The whole description, while the first steps execute. | The delta. Retention, packs and recovery would have to follow chains of bases. |
| How does the client find the change? | From a local copy. If only hashes differ, from a digest of the file with those masked. | Chunks with content-defined boundaries, which need no copy. Changes that are spread evenly touch nearly every chunk of the inputs. |
| Which node gets the delta? | Any. It passes it to the base's coordinator. | Remembering the endpoint, which fails behind a load balancer. |

None of the rejected designs was built. A manifest is saved during the commit of `Finish`, since the job's end cancels its task, and counts
only if the log has that very report.

## Starting before the graph is read

A run whose graph grows would change the topology, the plan and the lifetimes of values, which all need every consumer. A *prefix* instead
reuses what makes another tenant's results hits, and needs one flag: it writes no origin or grant. Its cost is that its steps are looked up
and claimed by the coordinator, so it is small, and is sent only for files of 64 MiB or more.

It meets the target, but gains little: it has about 1.5% of the steps, and ends after about a second, while the rest is planned after 4.6 s.
The cold run took 22.3, 25.0 and 22.7 s with it, and 26.4 and 24.5 s for a file whose prefix is invalid. That is within the noise.

## Each change alone

These are single runs unless a list is given. Some of the builds were incremental, and so slower.

| change | measure | before | after |
| --- | --- | --- | --- |
| Deltas and manifests | Next night of 200,000 steps | 863 ms | 396 ms |
| Comparing the file by blocks, without loading it | Until the delta arrives, 200,000 steps | 55, 58 ms | 24, 49, 31, 26, 24 ms |
| Naming last night's reader as a holder | From `Start` to durable outputs | 220, 192 ms | 220 ms: no gain shown |
| Parsing only the inputs that the prefix names | Until the prefix arrives | 445 ms | 208 ms |
| Names as offsets, a cache of recent names, and a reserved output | Parsing on one core, 200,000 steps | 161, 158, 197, 190 ms | 166, 172 ms: no gain shown |
| The same | Encoding 2,000,000 steps | 64 to 358 ms | 56 to 389 ms: no gain shown |
| Step states in chunks, which reuse the heap | Filling them for a next night of 2,000,000 | 518 ms | 306, 176 ms |

Recognizing repeated shapes of line was not measured alone. After it, matching lines is 2.4% of the parser's samples.

## Wrong guesses

- We expected the JSON parser to dominate the client. Page zeroing does, and the next largest item is looking up names.
- Neither `MIMALLOC_PURGE_DELAY=-1` nor `MIMALLOC_ALLOW_THP=0` gave a gain that held for both sizes of graph.
- Mapping the file would avoid its copy. But the client reads it again after the submission, so a file that is rewritten
  meanwhile could pair one graph's digest with another's job.
- The first version ignored a manifest while three nodes were down, which in a cluster of thousands is most of the time.
- A manifest takes every settled step as paid. That exposed steps that settled while a job wrote its last records, and were never charged.

## The resulting design in detail

### The prefix of a large graph

Reading a graph of millions of steps takes seconds. So before `run` or `submit` reads a file of 64 MiB or more, it sends a *prefix*:
4 MiB of its first steps, with the lines that they name. The cluster compiles those steps' procedures and gives the workers their code.
It executes no step, since only the whole graph shows which steps are demanded.

No prefix is sent if its lines include a `file` line or name a later line, or with `--budget` or `--execute-twice`.

From 8 MiB, the client also announces the file's size. While it waits, the node touches the memory that the graph will need, up to the size of its cache.

### Incremental jobs

A nightly graph usually differs little from the previous night's. So a graph of 1,024 steps or more is sent as its difference from an
earlier job, its *base*. The cluster then hashes, locates and looks up only the steps that changed. `run`, `submit` and the Python
package do this without an option. Answers, hashes and prices are the same with and without a base.

### On the client

The client keeps its last eight large graphs for each token, with their `text` literals, in files that only its user can read. They are
in `DIR/graph-cache` with `--cluster DIR`, and otherwise in `$XDG_CACHE_HOME/hashfold/graphs` or `~/.cache/hashfold/graphs`. That
directory is safe to delete. Keep it between nights if the client runs in a fresh container.

The fastest case is a graph file with at most 64 `file` lines, in which only the values of `hash` lines or the contents of files have
changed. The client then parses nothing. Otherwise, and for a graph from Python or a pipe, it builds the graph and sends the steps that the most similar earlier graph
lacks. If more than half differs, it sends the whole graph.

### On the cluster

The coordinator of a finished job keeps its graph, hashes and results in memory, at about 250 bytes a step. A node keeps up to 16 such
bases. The same node coordinates the next job, and stores its whole description, so that job is as durable as any other.

The client sends the whole graph instead if the base was cancelled or released, if its coordinator has restarted or evicted it, or
if data was lost. Every
step is looked up again after a determinism fault or a new suspect, and with `--execute-twice`.

### Limits

Some work still grows with the whole graph: reading the file, the coordinator's state for each step, storing the description, checking
that every input is packed, and reporting each output. An input that is a directory, and each file of a graph from Python, is
located again every night.
