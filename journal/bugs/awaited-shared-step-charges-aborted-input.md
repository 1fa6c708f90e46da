# A recipient paid for an aborted step beneath an awaited shared step

**Found by** the independent test of the job fixes. It was a regression of [lifting the limits of shared steps](awaited-shared-step-exceeds-budget.md).

**Symptom.** A shared step awaited a thunk with a failed input, and an input that its fuel limit had aborted. The recipient awaited that step, and paid 364 credits instead of 1.

**Cause.** The shared step ran again without limits, so the aborted input finished before the failure. No cost of the owner names that input, so it was charged.

**Fix.** Only a failure can hide an abort, so a job keeps its limits if one of the executions beneath its free thunks has failed.

**Test.** `aborted_input_beneath_an_awaited_shared_step_is_not_charged` in `crates/node/tests/cluster/shares.rs`.

**Cost.** Such a job's free thunks [count against its budget](../open-bugs/shared-failure-counts-against-budget.md) again.
