# A shared job's unused thunk blocked every job of its recipient after three failures

**Found by** the independent test of `0df39ade`, which caused it.

**Symptom.** With three of seven nodes down, the recipient's unrelated one-step job got 503. A share needs no consent, so any tenant could cause that.

**Cause.** The records show which lazy steps a shared job has awaited. An unused thunk has no record, and after three failures no search proves that.
Each submission then failed, whatever its graph.

**Fix.** A loaded job lists its undecided steps. A submission or an estimate is `unavailable` only if it names one, and a submission also if one of its inputs was not found.

**Cost.** None. Such a job is still loaded again for each request.

**Test.** `unused_thunk_of_a_shared_job_blocks_only_the_graphs_that_name_it`.
