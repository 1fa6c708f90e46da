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
