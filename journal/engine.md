# The engine: lifetimes, plans and handovers

2027-01-08. This replaces the stealing, straggler copies, drains, rounds and fuel-capped speculation of [scheduling.md](scheduling.md).

## Problem

The first scheduler had a rule for each case of one graph, and a second set of rules above 64 nodes. Intermediates were cache entries, so a small cache made steps recompute their ancestors repeatedly. Every steal took a round trip through the coordinator.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| What keeps a value? | A hold, dropped by its last reader, and a loan across nodes. | Timed pins: no duration suits both a chain and a wide reduce. |
| Who balances? | Workers, by advertisement and request. | The coordinator: its reports lag by many steps. Random probes: idle workers would never be quiet. |
| In which order? | The earlier of the depth-first turn and twice the remaining path. | Either alone: one starts long paths last, and the other keeps a whole level live. |
| When to look up? | Beside the execution, ever more rarely while lookups miss. | A fuel cap: a step just above it ran twice, and then always waited. |

The rejected options were reasoned about, not built.

## Stragglers

The first scheduler copied a step that took much longer than others of its procedure, which also copies every step that is simply long. Now the slow
node decides, from the lateness of its own timer, and offers the copy as a handover. The execution's CPU time would also reveal a node whose cores are
contended, but the simulation has no such clock. A first version let the slow node ask for steps like any other, and 6 of 250 seeds then copied a step
wrongly or not at all. None did once other workers refused it.

## Components

Every module of `Node` could call every other. Typed views of one shared state would have kept every call site, and every cycle. Separate
types that hold their dependencies needed about 20 methods to move down, and the compiler now rejects a cycle. `Progress` has parts that own their state, but
settlement, charges and records still call one another through it.

## Wrong guesses

- Steps that still waited for arguments took the prefetch budget, and starved their own producers. Only steps that can use their inputs take it now.
- Cancelling any sampled check for a waiting step livelocked: a check that had awaited thunks was cancelled for those thunks. Such a check keeps its slot.
- The first handover took any step whose wait exceeded its transfer. `two-pass` moved 285 MB, against 116 MB at e766293. Asking first for steps without transfers, and counting a transfer twice, fixed that.
- Half of a 0.25 ms step's latency was the wake-up of its thread. Polling for 0.5 ms raised the efficiency of a stencil of 1,000 levels from 0.32 to 0.45 (0.26 at e766293; one 8-core machine). On two-core machines the polling is visible in profiles, and gains little.
- Asking only for steps without transfers left slots idle in 104 of 168 simulated seeds, against 71. Transfers under a quarter of the step's time are now accepted at once, which gave 75.
- About 1 in 400 seeds of the scheduling simulation never finished: a deep graph with a small cache, after a lost worker or an early cutoff. Marking more ancestors lost did not end it. The cause was on the workers, which kept the locations of dead values, so a recomputation fetched an evicted copy instead of waiting for the new one, and its miss started another wave. Workers now forget those locations, and [a survey](surveys.md) finds the absent ancestry.

## Figures of the first version

One idle 8-core machine, 4 nodes of 2 slots, `shapes --scale 0.1`, single runs in seconds:

| shape | e766293 | e8fe742 |
| --- | --- | --- |
| wide | 0.99 | 0.87 |
| stencil | 1.19 | 0.78 |
| two-pass | 0.97 | 0.98 |
| shuffle | 2.51 | 1.30 |
| long steps | 1.86 | 1.75 |

## What remains

- On 12 machines, a stencil takes about 7 ms a level with slots 17% busy, and `two-pass` is slower than at e766293 with slots 36% busy. Neither cause is known.
- The engine has not run on more than 13 machines.
- Staged lookups and delegated writes remain special cases.
