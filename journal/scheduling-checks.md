# Checking how the engine schedules

## Problem

The simulation checked answers, not work. An engine that executes steps twice, or leaves slots idle, passed every seed.

## Decisions

- **Observe from outside.** The simulated engine sees every execution's node, start and end, which suffices for most statements. Counters in each
  component were the alternative. Only the mechanisms and the arrival of objects need the nodes' help, and they are trace events of the target `mechanism`.
- **A cluster of its own.** The fault scenarios draw their settings from the seed, so another draw would have changed every old seed.

## What the checks found

At 8d184da, four statements failed on many of the first 1,200 seeds.

| statement | seeds that failed | cause | change |
| --- | --- | --- | --- |
| `Recomputation` | 29 of 394 | The coordinator learned of evicted ancestors one level at a time, and did not know of the copies on consumers' nodes. | [Surveys](surveys.md). |
| `IdleSlots` | 231 of 516 | The timer's interval grew to 100 ms, refusals paused advertisements for too long, and idle workers asked advertisers that had nothing left. | Exact timers, a pause that ends when the refused step is worth moving, and retractions. |
| `SingleArrival` | 159 of 516 | A handover carried inputs that the receiver had for another consumer. | It carries only inputs without a consumer on another node, and tiny ones. |
| `MovedBytes` | 165 of 516 | Handovers: without them, 0 of 31 seeds violated it instead of 12. | The bound changed. |

`NoCoordinator` failed in 7 of 1,148 seeds. The first guess was a lookup on the paused node, whose wait now has a limit, but the seeds
still failed: the coordinator was also a replica of an input. The statement is about its role as coordinator, so it now holds no input.

## The bounds that changed

- **`MovedBytes` contradicted `IdleSlots`.** The reference placement ignores step times, so it leaves slots idle, and every handover that
  `IdleSlots` demands moves bytes. On 94 seeds, the engine's changes lowered the violations of `IdleSlots` from 48 to 23, and raised those of `MovedBytes`
  from 39 to 41. A handover from a worker without a free slot now adds its step's bytes to the bound. `random-placement` still fails 17 of 28 seeds.
- **`SingleArrival` contradicted `DeadValues`.** A node frees a value after its last consumer there, and a handover may then bring another. With the
  resends fixed, 35 of 94 seeds still failed the old bound. All of them passed once those arrivals and values of up to 2 KiB were allowed.
- **`IdleSlots` cannot hold for every step.** One handover takes two round trips and a fetch. Its receiver may get a step of its own meanwhile, and several idle
  workers may ask one advertiser, and each of those costs another handover. The check also assumed 400 MB/s once, where a worker assumes 100 MB/s
  twice, and counted a slot as idle during the fetch of its next step. With that corrected, 18 of 133 seeds had a step that waited for over three round
  trips, and the longest wait was 8.4. Asking all advertisers at once would bring more steps than slots, and was not built.

## Broken builds

Violations in 64 seeds, under the first bounds. The changes of `mutants/scheduling` were measured in one build that selected each at run time.

| patch | statement | with it | without |
| --- | --- | --- | --- |
| `preempt-any-step` | `SingleExecution` | 28 | 0 |
| `leak-loans` | `LiveValues` | 47 | 0 |
| `no-spill` | `ResidentBytes` | 8 | 0 |
| `no-release` | `DeadValues` | 11 | 0 |
| `no-handover` | `IdleSlots` | 20 | 10 |
| `forget-pushed-bytes` | `SingleArrival`; `LiveValues` | 29; 3 | 13; 0 |
| `random-placement` | `MovedBytes` | 25 | 12 |
| `no-delivery` | `Makespan`; `NoCoordinator` | 17; 5 | 0; 0 |
| `charge-fetches` | `Results` | 5 | 0 |
| `lose-all-inputs` | `Recomputation` | 5 | 1 |
| `no-sharing` | `Tenants` | 4 | 0 |

Under the current bounds, the correct build has no violation. In 64 seeds, `no-handover` has 15, `random-placement` 17, `forget-pushed-bytes` 26 and
`resend-inputs` 3. In 320 seeds, `no-copy` has 7, and `no-survey`, which replaces `lose-all-inputs`, has 2.

`NoCoordinator` at first missed `no-delivery`, because few graphs ended within the pause; those seeds now get short steps. No broken build tests that nothing is
published during the pause. `Makespan` does not notice `no-handover`, so its bound is loose: the median seed is at 0.56 of it. A build whose store evicts pinned
objects gave no report within a minute, which is why a seed now has a real-time timeout.

## The exact bounds

A seed draws 4 to 8 workers of 1 to 4 slots, the latency, both caches, the prefetch budget, and a graph: deep with neighbour
exchange, wide, two-pass, or of long steps. Values have 50 bytes to 300 KB, and steps take 1 ms to 24 s, which the planner
does not know. The job runs without faults, runs again with early cutoff, has its coordinator paused, or loses a worker.
Every 16th seed instead runs small jobs beside the endless steps of up to 40 tenants, and another 16th runs long steps while
one worker is paused for 90 ms of every 100 ms. The coordinator holds no replica of an input.

A step's *transfer time* is one round trip and twice its inputs' bytes at 100 MB/s, as a worker predicts it.
The *reference placement* divides each level of the graph into contiguous parts by slots.

| statement | without faults, unless stated | broken build that it catches |
| --- | --- | --- |
| `SingleExecution` | No step executes twice, apart from sampled checks. | `preempt-any-step` |
| `LiveValues` | No step misses an input. With faults too, nothing is pinned 30 s after the last execution. | `leak-loans` |
| `ResidentBytes` | A node's objects in memory stay within its cache plus one step's values. | `no-spill` |
| `DeadValues` | No value is pinned for more than 100 ms and four round trips after its last consumer ends. Workers have no admission by live bytes, so this replaces a bound on them. | `no-release` |
| `IdleSlots` | Once a step has been ready for one latency and its transfer time, it waits beside an idle slot for at most three round trips. 5% of the steps, and one for each slot, may wait for up to 15. | `no-handover` |
| `SingleArrival` | No value above 2 KiB is sent to a node that has it. A value reaches a node once, and once more for each consumer that is handed over to it. | `forget-pushed-bytes`, `resend-inputs` |
| `MovedBytes` | The bytes moved are within 1.25 times those of the reference placement, plus one value for each slot, plus the inputs and results of the steps that workers without a free slot hand over. | `random-placement` |
| `Makespan` | The steps take at most 1.25 times the sum of the work for each slot and the critical path, with a latency and the round trips of the fetches on each edge. | `no-delivery` |
| `NoCoordinator` | With the coordinator paused and every sync stalled after the assignment, all short steps execute, and the result is not published. | `no-delivery` |
| `Results` | With faults too, the job ends with the results and the price that the generator computed. | `charge-fetches` |
| `Recomputation` | After a worker is lost, a step executes at most once more, and only if its outcome may be unrecorded, or its value is needed and no node has it. | `no-survey` |
| `Stragglers` | A step that runs on the slow worker for 0.8 s beside an idle slot is copied. No step is copied twice, or from another worker. | `no-copy` |
| `Tenants` | Beside endless steps, a one-step job returns within a second. | `no-sharing` |
