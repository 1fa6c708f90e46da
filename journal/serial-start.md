# The serial start and end of a job

## The problem

On 240 one-core machines, a job of 200,000 steps spent 0.35 s in the client, 0.75 to 1.1 s on the root before any step ran, and 0.4 s after its
outputs were durable. On 499 machines, the root needed 18 s for 2,000,000 steps, of which 6 s filled a table of states. The whole job's target is 9 s,
which leaves the root about 2 µs a step.

## Roofline

The root must receive the description, hash each step, learn each input's holders, plan once, and send each step once.

| resource | floor for a step of `audit` | before | now |
| --- | --- | --- | --- |
| BLAKE3: about four blocks, in 16 lanes | 0.03 µs | 0.45 µs | 0.45 µs, [with the library](#hashing-with-the-library) |
| About ten passes over three edges | 0.2 µs | 1.9 µs | 0.75 µs |
| Bytes of the description, each way; a quarter of a hash is incompressible | 8 | 38 | about 18 |
| Bytes of the partitions | 8 | 50 | about 22 |
| New memory. Its first touch costs those machines about 3 s a GB | 100 bytes | about 1,000 | about 320 |

The floors, the new sizes and the memory are computed from the types, not measured. So the root is about five times its floor, and its largest parts are hashing and the planner.

## Each change alone

These are the root's CPU milliseconds for 2,000,000 steps, by `perf` samples between the phases of its log. It was pinned to one core, beside 49 local nodes
on a loaded machine. Each column is one run, and the second build was incremental. Phases overlap, so samples were assigned by their functions.

| change | before | after |
| --- | --- | --- |
| Format 3: steps, edges and labels as differences, with their counts first. Measuring no longer parses them, and labels share two allocations. | 380 | 90 |
| Steps are sorted by level in windows of 4,096, and hashed 16 at a time in vector lanes. Removed since. | 900 | 240 |
| One delegate for each grid row locates inputs and looks up steps. The root keeps no set of hashes, and locates while it hashes. | 1,300 | 250 |
| A step gets a state when it first changes, and the first plan skips the root's dispatcher. Planning with the step table: | 1,050 | 700 |
| Partitions are encoded straight from the whole graph, with index vectors instead of hash sets. | 520 | 190 |
| Their lists are differences, and their locations omit the hashes. Serializing and sending: | 230 | 120 |
| **From receipt until the partitions are sent** | **4,800** | **1,800** |

Three changes were not measured alone:

- The client announces a file of 8 MiB or more, and the node touches twice its size of resident heap while the client parses. In the second
  profile, 150 ms of page faults had moved before the receipt, and none of the later phases showed any. First touches are far cheaper here than on the machines.
- The root sorts the sealed key prefixes once instead of twice, and caches the report that its client loads next.
- It collects the other outcomes 30 ms after the job's end. Before, merging them took 33 ms of its core until the client's exit, and 125 ms with 2,000,000 steps.

## Together

Commits 84dff27b and d40194df alternated three times on an idle 32-core machine, without link-time optimization. The cluster had 72 one-slot nodes, the root one
core and the client eight. *Root* lasts from the receipt until the last owner has its partition, and *end* from durable outputs until the client's exit.
These runs checked only the exit status. The last three rows are from `hashfold-bench` on 8 nodes, which checks every answer.

| case | phase | before, s | after, s |
| --- | --- | --- | --- |
| 200,000 steps, first job | client | 0.12, 0.10, 0.09 | 0.07, 0.09, 0.08 |
| | root | 0.40, 0.36, 0.39 | 0.17, 0.20, 0.18 |
| | end | 0.18, 0.14, 0.10 | 0.09, 0.08, 0.15 |
| | makespan | 2.39, 2.03, 2.17 | 1.59, 2.06, 1.94 |
| 2,000,000 steps | client | 1.27, 0.85, 0.86 | 0.58, 0.64, 0.60 |
| | root | 6.87, 3.58, 3.49 | 1.58, 1.70, 1.65 |
| | end | 0.89, 0.73, 0.52 | 0.51, 1.64, 0.72 |
| | makespan | 20.1, 15.8, 14.8 | 9.9, 13.9, 12.9 |
| `audit --data-size 2GB` | first run | 1.57, 1.83, 1.63 | 1.45, 1.55, 1.46 |
| | unchanged | 0.109, 0.138, 0.106 | 0.088, 0.089, 0.089 |
| | next night | 0.213, 0.237, 0.252 | 0.186, 0.235, 0.211 |

The root took 0.8 to 1.0 µs a step here, with the vector lanes. **The end shows no gain beyond the noise.**

## Hashing with the library

The `blake3` crate vectorizes only across the chunks of one long message, so commit fd510a62 added a compression function that hashed 16 steps at once.
We removed it, because the project takes its cryptography from maintained libraries, also where that is slower. That commit has the code, in
`crates/model/src/graph/lanes.rs` and `hashing.rs`. Now each operation is encoded once, and each step is one call of `keyed_hash` on a reused buffer.

The two versions alternated ten times on 2,000,000 synthetic steps of four blocks, in a release build on a loaded machine with AVX-512. All hashes were equal.

| | CPU time a step | 200,000 steps | 2,000,000 steps |
| --- | --- | --- | --- |
| Vector lanes | 0.10 to 0.14 µs | 0.02 s | 0.23 s |
| The library | 0.44 to 0.47 µs | 0.09 s | 0.91 s |

So the removal costs about 0.34 µs of CPU time a step, which is all that the lanes had gained. On a root with one core, that should add 0.07 s to the nightly
graph, and 0.7 s to 2,000,000 steps. A root with more cores divides it among them. The whole jobs above were not timed again.
Encoding each operation once shows no gain over the 0.45 µs from before the lanes, although that figure is from another graph.

## Options

| question | chosen | rejected, without being built |
| --- | --- | --- |
| Who hashes | The root, with the library. | Other nodes. Returning 32 bytes a step was estimated to cost the root more than the lanes did. Against the library, that needs a new comparison. |
| Who reads records | Delegates, for what they find. The root repeats every miss of an object, so it alone decides absence, and a delegate with an earlier view or removal epoch finds nothing. | Ranges of keys: with 64 ring positions a node, each range has holders everywhere. Sampling the lookups: a few hits would execute again. |
| Who confirms the inputs' records | Still the root. | Delegates. Two of three replicas are outside the row, so the messages would grow from N to N^1.5. |
| The root's states | One table, with a slot of 4 bytes for each step. | Lazy chunks: outputs lie in every chunk. A second path for jobs without hits: a night with a few would miss it. |

A reader now prefers a holder in its own row or column, so that a delegate needs no relay.

## Missed targets

**The next night takes 0.21 s, and the target is 0.12 s.** The unchanged graph, which executes nothing, already takes 0.09 s. In one profile on a loaded machine, about
ten passes over all 200,000 steps took 0.08 s of the root, and the 5,800 executions 1.1 CPU seconds. They moved 126 MB, which is about what the final sum reads.
Next: find out why its inputs move again, and let the inherited states be shared with the base instead of copied.

**A one-step job is unchanged,** at 65 ms on 240 machines against a target of 40. A trace on 81 nodes shows these rounds in sequence:

| round | one-way hops | syncs |
| --- | --- | --- |
| The client's request and reply | 2 | |
| The lookup of the step, through a relay | 4 | |
| `Start`, beside the execution and the result's copies | 8 | 1 |
| The records of the step and of its result | 4 | 1 |
| The read barrier after the result's record | 8 | |
| `Publish` and `Finish` | 8 | 1 |

That is about 1.9 ms a hop. Two changes would leave 22 hops, or 42 ms. The lookup could overlap `Start`. And `Finish` could replace the barrier, if it
were conditional on the view and the removal epoch in which the record was written. That changes the proof of P1, and was [built later](serial-hops.md).

## Wrong guesses

- We expected JSON parsing to bound the client. About 60% of its samples are the kernel clearing new pages, for the file's copy and 64 bytes a line.
  Parsing blocks from reused buffers would remove most of them, but every name borrows from the file.
- We expected the root's start to be hashing and planning. The largest part was copying each input's record through seven vectors.
