# Checking how the engine schedules

## Problem

The simulation checked answers, not work. An engine that executes steps twice, or leaves slots idle, passed every seed.

## Decisions

- **Observe from outside.** The simulated engine sees every execution's node, start and end, which suffices for most statements. Counters in each
  component were the alternative. Only the mechanisms and the arrival of objects need the nodes' help, and they are trace events of the target `mechanism`.
- **A cluster of its own.** The fault scenarios draw their settings from the seed, so another draw would have changed every old seed.
- **Keep the bounds that fail.** Four statements are violated. Widening them would hide that, so CI guards a percentile of each instead.

## What the checks found

The seeds are for commit 6908eb6 and its near ancestors. The causes come from reading the code and the logs, and are not confirmed by a fix.

| statement | seeds | likely cause |
| --- | --- | --- |
| `Recomputation` | 14, 80, 157 | On a deep graph with a small disk cache, the coordinator learns of evicted ancestors one level at a time, and each recomputed value is evicted before the next miss. In seed 14, step 6 ran seven times. Sampled checks repeat work likewise: in seed 116 they still ran over 30 s after the job. |
| `Recomputation` | 117, 153 | The coordinator does not know of the copies on consumers' nodes. |
| `SingleArrival` | 7, 30, 94 | A handover carries inputs that the receiver already got as another consumer. |
| `MovedBytes` | 39, 45 | Handovers: without them, 0 of 31 seeds violate it instead of 12. |
| `IdleSlots` | 3, 39, 105, 133 | The growing poll interval, the pause after a refused request, and one request at a time to advertisers that have nothing left. |

## Broken builds

Violations in 64 seeds. The changes of `mutants/scheduling` were measured in one build that selected each at run time.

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

`NoCoordinator` at first missed `no-delivery`, because few graphs ended within the pause; those seeds now get short steps. No broken build tests that nothing is
published during the pause. `Makespan` does not notice `no-handover`, so its bound is loose: the median seed is at 0.56 of it. A build whose store evicts pinned
objects gave no report within a minute, which is why a seed now has a real-time timeout.
