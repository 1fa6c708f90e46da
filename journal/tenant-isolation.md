# Keeping one tenant from stopping another

## Problem

On e766293, 20 endless steps held every slot, and another tenant's one-step job had not started after 45 s. One step within
the default limits took 2 GiB of linear memory and 2 GiB of output, which gets a 4 GiB node killed, and was then retried on the next.
Reading the new queue showed two more ways. Steps that wait for a slot held the whole prefetch budget. And a tenant that had run
alone for an hour waited an hour behind a newcomer's short steps, because credit was limited only against waiting tenants.

## Slots

| option | why, or why not |
| --- | --- |
| Cancel and requeue after a quantum | Not built. Two tenants with long steps would lose up to 4/3 of each step's time. |
| Pause at a fuel check | Not built. The check contains no call, on purpose (`fuel.md`). |
| Pause the thread in a signal handler | Not built. It is safe only inside compiled code, which needs each platform's program counter. |
| **Give each tenant its own threads while any step is long** | Loses no work, and a single tenant runs as before. |

The first rule on paper was that long steps do not count against other tenants. It starves the tenant with long steps: once one of
them ends, the other tenant's short steps fill the slots again. Hence the symmetric rule.

One-step jobs of another tenant, ten in each case, on local nodes of one slot, dev profile, on a shared 32-core machine with a load
average of 40 to 70. The nodes were not limited to one core each, so these figures do not show the division of cores.

| beside | median, s | maximum, s |
| --- | --- | --- |
| 1 tenant's endless loops | 0.015 | 0.023 |
| 4 tenants' | 0.016 | 0.024 |
| 2 tenants' steps that await in sequence | 0.015 | 0.028 |
| 2 tenants' endless tail calls | 0.014 | 0.023 |
| 2 tenants' steps that read 12 GB each, without prefetching | 0.016 | 0.020 |
| An endless step that holds the memory that the job needs | 0.51 | 0.60 |
| 20 tenants on 16 threads | 0.27 | 0.84 |

With more tenants than threads, the youngest execution at first always yielded. A step of 0.25 s then took 9.5 s, and in simulation seed 239 one of 2 s
had not finished after 300 s: it needed to win a protected thread twice, and those came ever more rarely. Now the steps that have been
preempted most yield first.

## Memory

Reserving each step's limits would allow one step at a time on small machines, since the defaults are 2 GiB. So steps reserve as they grow,
and the first 8 MiB are free of any lock. The cost for small steps is one comparison in each host call; it was not timed.

**A wrong first design.** A preempted step was protected for four times as long as it had run, against everyone. The tests passed, but in a row of ten
small jobs one waited for over 60 s, because each had quadrupled the endless step's protection. Prompt service and the end of every finite step
conflict when two steps do not fit together. An equal share is now guaranteed, and more than that is not.

**A test that asserted nothing.** The first test of the budget also passed without a budget, because `allocate` frees its memory before the next
operation. The present one reaches 1.65 GB without the budget, and stays under 1 GiB with it.

**Standard output in a file.** A result beyond the memory cache would be written to the disk anyway, so it is collected there. That lets a step with
both default limits run on a 4 GiB node. A writable mapping of every large file was rejected, because the disk could change its pages unnoticed, and a full
disk would be a signal. Standard output is only appended to, so a running hash verifies it.

**Buffers that grow.** mimalloc copies them, and keeps the old block for 10 s. Blocks over 128 MiB therefore come from the system's allocator, which
remaps them, and smaller buffers count twice. This follows from the allocators' design; its gain was not measured by itself.

## Dependants of a fault

A fault has one list of related keys and one of tenants, and every such tenant's lookup showed every such key. A lookup now shows a related key
only to a tenant that published it, or whose run reached it and logged `DiscloseFaults`. Publications alone would not do: a job's faulted output
is never published, and its lookup would be `not_found`. That is now the answer for such an output of an earlier release, until it is run again.
Whether a job that runs the guessed dependant reveals anything was not examined.

## The resulting design in detail

### Slots

A *slot* runs one step at a time. A node has one for each core, unless `--slots` says otherwise.

While steps are short, a free slot goes to the tenant that has used the least time for its weight, and within that tenant to the job that has.
Once a step has run for 40 ms, other tenants stop waiting for it: each may run as many steps as the node has slots, and the
operating system divides the cores among them.

A node runs at most `4 × slots + 12` steps. Beyond that it *preempts* a step of the tenant that runs the most, which means that
it cancels the step and starts it again later. A step is protected for longer after each preemption, so every finite step
finishes. Only the execution that finishes is charged.

A tenant's own steps do wait for each other. A tenant that fills the slots with endless steps must cancel them.

### Memory

A node touches part of its cache's memory in advance, so that its first job is as fast as a later one. An idle node that stores
data therefore looks larger than what it holds.

A step reserves memory as its linear memory, files and result grow. It also reserves what the node keeps for it: its handles and
objects, the directories that it has entered, and what its open files have read ahead. If the reservation does not fit, the step waits. The node
preempts other steps if they would otherwise wait for each other, or if another tenant holds more than its share. A step that
needs more than the node has for all its steps moves to one of the largest nodes that are up. If none has enough, it waits for
up to a minute for those that are down. Then it fails with a message, and nothing is memoized.

Each tenant is guaranteed an equal share of the memory for steps. A step that needs more, and that smaller ones keep displacing,
gets *reserved periods* in which they wait for it. Its first lasts 0.5 s and each later one twice as long, so every finite step
finishes. Such periods take at most a quarter of a node's time. A step within its tenant's share does not wait for a period if
it can start again on another worker, unless it has awaited or returned a thunk, or has run for longer than the period will last.

All graphs on a node may together take the part for running steps and half of the part for connections, which is 2.9 GiB of 4 GiB. A node estimates
a graph's memory before it decodes it, and refuses a larger one with status 413. The estimate is the graph's encoded and decoded
size, with 768 bytes for each step and each output, 256 for each object and 16 for each input. Each step that the coordinator
executes itself adds up to 560 bytes. With three workers or more, a coordinator that lacks that memory leaves all steps to the
others. One node of 4 GiB runs about 2 million small steps as one job.

Steps get only the memory that graphs, partitions and assigned steps leave, but one step can always run. A graph of over 1 MiB that does not fit beside the
node's others waits for them, unless it keeps its tenant within its [share](../docs/cli.md#shared-limits):

| graph | how it waits |
| --- | --- |
| Of a submission | It [waits for its turn](../docs/isolation.md#overload). |
| Of an estimate, a lookup, or the changes to an earlier job | The request gets status 429, and the client retries it. |
| Of a job that the node takes over | The job's `waiting_for` says so, until another job there ends. |
| The thunks of an await | The await waits for those of its tenant's awaits that are nested at least as deeply. |

The thunks that one await or tail call needs may have a sixth of the memory for graphs, or the step is aborted. That limit does
not apply to a step that has an outcome. Live intermediates stay within the cache's part even if [the disk is
full](../docs/storage.md#full-disks).

All awaits on a node share the memory for graphs that descriptions leave. The estimate is about 45 kB for an open await and 2 kB for
each small thunk in it. A finished await counts 8 kB, and 560 bytes for each thunk, while its values are live. If the awaits exceed that
memory, and on Linux the process also uses four fifths of `--memory`, the node aborts the awaits of the largest job of each tenant above
an equal share. If they exceed it by a sixteenth, it aborts those of that tenant's other jobs too. The message names the limit, and the
job's later awaits on that node are aborted until all its earlier ones have ended. A recursion without a base case ends in this way, or
at [`await_depth` or `thunk_count`](../docs/sandbox.md#limits). The awaits of a step that has an outcome are never aborted.

### Overload

A node counts the graphs that it coordinates, 768 bytes for each step of the [partitions](../docs/scheduling.md#partitions) that it owns, and 560 bytes for each
step that it has been assigned. The metric `graph_bytes` has their sum. A new job counts with all three, wherever they will be. It starts at once
in these cases:

- It needs less than 1 MiB, or keeps its tenant within its share. Half of the memory for graphs is divided into shares, by the tenants' weights.
- The sum stays within half of the memory for graphs. A tenant with a weight above 1 may fill all of it, and a job of high priority does not count
  its own tenant's graphs.
- Its tenant has no other large graph on the node, and no tenant is above its share there.

Any other submission waits, and counts in `delayed_submissions_total`. Tenants of the largest weight go first and take turns, each with its highest
priority. After 10 s, or if the waiting descriptions take a sixteenth of the memory for graphs, the request gets status 429, and the client retries
it. No job exists until then, and a job that has started is never dropped.

If the sum exceeds all the memory for graphs, the node is *full*. Coordinators then send it 2,048 steps of a job at a time, unless that job's
results on the node exceed a quarter of its memory cache.

### Limits

- A step above its tenant's share of the memory can take about fifteen times as long while other tenants need that memory. One of
  their steps that cannot move to another worker can wait for a quarter of the time that the large step has spent so far.
- A node estimates the memory of graphs, and does not measure it. It can still exceed `--memory` if the plans of several very large jobs
  put most of their steps on it, since it keeps an entry for each value until a job ends. It can also do so if one tenant's graphs or awaits already
  hold the memory when other tenants take their shares, or with many request bodies, whose 1 GiB does not depend on `--memory`.
- Weights and priorities divide slots and admission, but not the network, the disk or the memory for steps. A worker whose slots are busy with
  lighter jobs does not take over a heavier job's steps from another.
- A large job that a node takes over waits for as long as another large job runs there, whoever owns that.
