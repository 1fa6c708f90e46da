# The cost of reviews

## Problem

Twenty one-slot nodes with caches of 4 MiB ran 30 graphs. Each had four passes of 200 steps with values of 50 KB, and a reduction to
20 KB after each pass, which the next pass read. One node, which had run 5% of those 24,120 steps, then became suspect. The review
executed the whole history again at the priority of jobs, and a lookup waited for the review of its whole job.

## Executions

These are counts from development builds on a shared machine.

| version | executions of the review | for each step of the suspect |
| --- | --- | --- |
| before | 24,786 | 20 |
| costly values kept, by moving them at each eviction | 13,592 | 11 |
| costly values kept, in segments of their own | 11,320 and 12,147 | 9 and 10 |
| the same, and doubted steps first | 1,899 and 2,273 | 1.4 and 1.7 |
| the same, with caches that hold everything | 1,142 | 1.0 |

**Doubted steps first.** A record behind a doubted step is no hit, so the review assigned all those steps, and the planner recomputed
their evicted inputs before any worker could find their resolved keys. Now a first run takes every trusted record as given, and executes
only the doubted steps, in parallel. The earlier run follows unchanged and decides, but finds only hits and faults. Steps behind a missing
record are left to it.

**Costly values.** A doubted step behind a reduction needs that value, or else the whole earlier graph.

| option | verdict |
| --- | --- |
| Make them durable until the release | Three copies and a record for each, a share of the tenant's quota, and more for every root to list. Not built. |
| Keep them cached, and move them when their segment is evicted | Moved records gather in one segment, of which an eviction keeps only a quarter. It failed its own test. |
| Keep them cached in segments that are evicted last | Chosen. No bytes cross the network, the space is bounded, and a loss costs only time. |

I first took the evicted reductions for the whole cause. They were half of it.

The values are chosen when the run ends, so one that a long job has evicted by then is not kept. Neither are trees and large blobs.
What this adds to the end of a large job was not measured.

## Priority

The leader's reviews use the queue of sampled checks. A `wait` replaces its job's background review, and lookups have their keys reviewed
beside it. Large jobs are reviewed one after another, since successive nights share most steps; that gain was not measured.

In one run at a load average of 100, four new graphs took 0.62 to 0.73 s during the review, and 0.57 to 0.76 s after it. That is within
the noise, and was not repeated on an idle machine. A graph that shares doubted steps with an unreviewed job still recomputes the evicted
inputs behind them, as the review did.

## Large faults

After a fault of a resolved key that 532,900 steps shared, the review executed over 100,000 of those steps. Each batch committed further
parents, and the slowest of a stream of small jobs took 3 to 25 s.

| attempt | slowest small job |
| --- | --- |
| Pauses between the parts of the fault, or stopping the review's steps when its run ends | no gain |
| A worker refuses a step whose resolved key is faulted | not measured: jobs reported faults that the log did not list |
| The background priority, and no execution for results with a listed faulted ancestor | 25.1 and 12.8 s |
| The review first resolves each step from its recorded inputs, doubted or not, and faults the results above a faulted key | 0.9 and 1.4 s |
