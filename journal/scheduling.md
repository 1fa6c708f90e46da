# Scheduling

## Nothing for each step goes through the coordinator's critical path

A coordinator that hands out ready steps costs a round trip for each level: 500 ms for the 500-step
chain on machines with a 1 ms network. Instead each worker gets its whole part, with the nodes that
consume each value, and sends values to them directly. The chain takes 63 ms, and 10,000 steps 0.24 s.

Deliveries are one-way and unacknowledged. Acknowledging them would not help when the producer dies,
so there is one repair for every kind of loss: a worker that is idle while the coordinator counts its
steps as ready gets them again, with their values.

## Who writes which record

| option | problem |
| --- | --- |
| Workers write both keys. | A computation hash may be recorded only after its ancestors (I7), which costs a round trip for each level. |
| The coordinator writes both. | 120 MB through one link at 1,000 nodes, and a paused worker's late result is never compared (I6). |
| Workers write resolved keys; the coordinator writes computation hashes. | Chosen. A resolved key contains everything it depends on, so it needs no ordering. Once those are acknowledged, any number of levels of computation hashes fit one batch. |

Consumers start before records exist, so a consumer may have used a value that was never recorded.
Each report therefore carries a prefix of its resolved key. The coordinator recomputes the key from
the settled inputs, and runs the step again if they differ.

## A fuel cap in place of a cost model for lookups

A lookup before every step with demands would add a round trip to each level. Predicting which steps
are short needs history, and one wrong guess repeats a long memoized step. A step with small local
inputs instead runs with 4 million fuel, about the time of a lookup, and is looked up only if that
runs out. The record that it writes shows whether it was a memo hit.

## Stealing

Measured with `audit` on 99 one-core machines, 19,797 steps over 29.7 GB. The first run after a start
also compiles and reads from disk.

| version | light steps: makespan, bytes moved | heavy steps: slots busy |
| --- | --- | --- |
| Queue length times the node's mean step time; any step may move if its transfer is shorter than its wait | 10.0 s, 7.8 GB; 5.4 s, 1.6 GB; 9.6 s, 6.8 GB | 69% of 115 s |
| Time predicted for each step from its procedure and input bytes; a step moves with a transfer only if it takes longer than the transfer; large steps first | 9.7 s, 1.7 GB; 4.3 s, 0.65 GB; 4.5 s, 0.64 GB | 91% of 37 s |

The heavy runs had different `--work` (11,000 and 4,000), and the three changes were not measured
separately.

Two guesses were wrong. The first was that a transfer costs the victim nothing. On one core, sending
6 MB costs about as much as executing the step, so thieves slowed the nodes that they meant to
relieve. The second was to use one counter for moves and for straggler copies. A step that had been
stolen once could not leave a straggler, and the last 35 s of the 115 s run had 1% to 18% of the slots
busy. On 16 machines the first version looked fine, at 86% to 89% busy.

## Selections from stored trees

The planner placed a selection's consumers at the tree's holders, which are not its files' holders.
The coordinator now resolves these selections before planning.

## The serial start

Hashing the 200,000 steps of a description took 92 ms on the coordinator. In depth-first order nearly
every step depends only on steps just before it, so 16 ranges are hashed in parallel and the rest in
a second pass: 16 ms.

## Run-time thunks are nested runs

Sending them to the job's coordinator would put it on the critical path of every await. The awaiting
worker coordinates them itself, with the same code. A tail call replaces the step's current reduction
instead of nesting, so a loop has no depth. Charges travel up as lists of keys, not sums, because two
parents may await one thunk and must pay for it once.

[continuations.md](continuations.md) describes how a step moves to the data that it awaited, and why
long lists of charges go to the job's coordinator after all.
