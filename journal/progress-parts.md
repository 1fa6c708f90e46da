# The parts of a run

## The problem

`Progress` was implemented in 18 files, each of which could change any field. `StepState` had 12 booleans of four concerns, and
`handle_finished_step` updated placement, charges, sampling, checks and settlement together. Partitions would add a kind of step that
is never assigned, recorded, charged or checked, and so one more condition in each of those.

## Options

| option | outcome |
| --- | --- |
| Four structs, whose methods take the earlier parts as arguments | Chosen. A signature shows what a method can change. It costs `api.rs`, which only forwards calls. |
| Let the node call the parts | Rejected. Each caller would have to dispatch the events. |
| Charge settled steps later, in batches | Rejected. The order of charges decides what a budget covers. Billing only appends to a queue, and the ledger already works in batches. |
| A table of each step in every part | Rejected. Verification has entries only for sampled, checked and awaiting steps, and billing none for a step. |

That a step is paid implies that its limits are lifted, so two flags and two graph walks became one ordered `Precedent`. It belongs to
`Dependencies`, whose records need it. The state of a step's report fits in the padding of its assignment.

A wrong guess was that errors propagate without placement. A settled step is blocked by a failed input only while it is being executed
again, so `Dependencies` emits `InputFailed`, and `Progress` asks the dispatcher.

## Cost

A scratch test built, planned, shipped and settled 400,000 steps in chains of four, on 100 workers. Only the scheduler was fully optimized.

| | before | after |
| --- | --- | --- |
| Bytes of `StepState` and the assignment | 152 + 16 | 152 + 16 |
| Instructions under Cachegrind, with building the graph, in millions | 10,350 | 10,374 |

That is 60 more for each step. The first version took 10,400. Inlining, with moving the charges and dropping a clone of an `Arc` for each
settlement, saved 10, and copying edges with `from_slice` 17. CPU times varied by a factor of two or more on a loaded machine. The best of
30 alternating runs took 1,019 ns for a report before, and 1,034 in the first version.

## Adding an import

An import is a new `Role`. It needed no `Provenance`, because its settlement never reaches `Billing`. See [partitions](partitions.md).
