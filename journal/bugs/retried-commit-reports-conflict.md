# A repeated commit task said that its write had changed nothing

**Found by** the independent test of the clients.

**Symptom.** If a Dask worker was killed just after the commit, the repeated task raised `ConcurrentWriteError`, although the new output was in place.

**Cause.** The task kept no record of its commit, and took that for another writer's.

**Fix.** It leaves a marker before the commit. A conflict after an interrupted attempt is a `HashfoldError` that says that the write may have been committed.
The call [still fails](deferred-writes-over-existing-data.md), which the manual allows for a write that leaves the whole new output.

**Cost.** One empty file for each deferred write.

**Test.** `test_repeated_last_task_does_not_deny_its_own_commit`.
