# A step that a shared output awaited was not shared

**Found by** the independent test of the new features.

**Symptom.** The recipient's `eval`, `verify` and `receipt` of the step answered "not found", and its graphs paid for the step.

**Cause.** The shared steps followed only demands. A description does not show whether a procedure awaited a lazy edge.

**Fix.** If a shared step names further steps, the node follows the recorded costs, which list every execution that an answer used. A thunk that was never awaited stays unshared.
A result with unreachable records is not cached, and its misses are `unavailable`.

**Test.** `awaited_steps_are_shared_and_unused_thunks_are_not` in `crates/node/tests/cluster/shares.rs`.

**Cost.** The first request for such a job on each node reads one record for each of its steps and executions. A job without lazy edges reads none.
