# Awaits of different thunks each executed their shared inputs

## Found by

The independent test of the registry of awaits, as `lazy-steps-of-random-graph-execute-many-times`.

## Symptom

A random graph of 1,300 steps, of which a fifth await an earlier one, repeated its steps up to 50 times, or failed for lack of memory.

## Cause

[The registry](shared-thunks-execute-at-every-depth.md) knew only the list of awaited thunks. Each nested run executed every input that had no record yet.

## Fix

A nested run whose thunks have inputs registers its unfinished steps, all or none. If another run has one, it drops its graph, keeps 8 bytes for each step,
and waits for that run. It reads the records again after 5 s, and then ever more rarely, since the other run may outlast the shared steps.
If the owner depends on the waiter, the waiter takes the steps over, so no cycle of waits forms. A waiter evaluates at its own depth, as before.
The 1,300 steps take 3,632 executions, of which the replays of awaiting steps are a part.

With 4,000 steps, a node of 1 GiB still reached 1,192 MiB. A step's record lists every await that has needed it, and hundreds of awaits read such records at once.
A job now loads or links at most two closures of 256 thunks or more at a time on each node. The peak
was then 446 MiB in one run, and about 510 MiB in another. That graph takes over three minutes, so no test runs it.

| option | verdict |
| --- | --- |
| Register each execution | It costs a call for each thunk, and every waiter keeps its whole graph. |
| Wait for single steps, also of enclosing runs | A worker's full window could then close a cycle that the registry cannot see. |
| Let waiters load their thunks again after each end | That is cubic in the number of awaits. The registry shortens their lists instead. |

## Cost

An await of thunks with inputs costs one more call and one message to the job's registry, also for a described step. A waiter starts none of its own steps
while it waits, so a failing one among them is found later. The job's own run, and each run that encloses an await, can still execute a shared step once more.

## Test

`different_thunks_share_one_execution_of_their_input` and `awaits_of_a_random_graph_do_not_repeat_their_shared_inputs` in `crates/node/tests/cluster/shared_awaits.rs`.
