# A step that was bound through `thunks` ran under its consumer's limits

## Found by

The independent test of the engine.

## Symptom

A lazy step with `memory_bytes` of 3 GiB failed at its consumer's 2 GiB, and one with low `fuel` succeeded beyond it.

## Cause

The coordinator cached only the encoding of a lazy step, which has no limits. Awaits and tail calls used those of the waiting step.

## Fix

If a graph's limits vary, the coordinator also caches a table with the limits of its lazy steps and their ancestors. A node loads it
once for a job, and applies it to the thunks that a step has received. A thunk that the step has also created gets the larger limits.

A first attempt was reverted. It read the table for each await, so 40,000 lazy steps took 29 s instead of 2 s. It also gave a created
thunk the lower limits of an equal lazy step that was never demanded.

## Test

`crates/node/tests/cluster/limit_scope.rs`: `lazy_step_and_its_ancestors_run_under_their_own_limits`,
`node_loads_the_limits_of_lazy_steps_once_for_a_job` and `created_thunk_does_not_take_the_limits_of_an_equal_lazy_step`.

## Cost

The table has 56 bytes for each lazy step. A graph that relied on its consumer's higher limits must set them on the lazy step. A created
thunk that is passed on unevaluated, and equals a lazy step of the graph, has that step's limits where it is demanded.
