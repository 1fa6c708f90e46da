# A deferred region overwrote a later write in a shared chunk

**Found by** reading, in an independent test.

**Symptom.** If another write had replaced the region between the call and the computation, the store got the later values of some variables, and the earlier ones of the Dask variables.

**Cause.** The check of the Dask variables' chunks skipped those that a task had read, and a task reads each chunk that it writes in part.

**Fix.** The call records a hash of the region's values in each such chunk. If the chunk has changed, the commit requires those values, or its own.

**Cost.** The call reads those chunks once. A later write that stores the earlier values again in a shared chunk leaves no trace, and is [still overwritten](deferred-writes-over-existing-data.md).

**Test.** `test_deferred_region_is_refused_after_a_write_to_its_part_of_a_shared_chunk`.
