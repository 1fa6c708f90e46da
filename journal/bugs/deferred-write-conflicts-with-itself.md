# A deferred write failed on its own lock

**Found by** the independent test of the clients.

**Symptom.** If another write added a group during the computation, the last task raised "another computation is committing this write".

**Cause.** The commit consolidated the metadata again through the store's `set`, which asks for the lock that excludes chunk writes during that commit.

**Fix.** Metadata takes no such lock, since only the commit writes it.

**Cost.** None.

**Test.** `test_deferred_group_is_consolidated_with_a_concurrent_one`.
