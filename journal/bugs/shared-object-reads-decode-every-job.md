# A recipient's requests decoded every shared job that did not fit the cache

**Found by** the independent test of the job fixes. It was a regression of [the limit on that cache](shared-jobs-exceed-node-memory.md).

**Symptom.** With 24 shared jobs of 120,000 steps and `--memory 768MiB`, 13 of 32 concurrent downloads got status 429, and an unrelated job of one step took 4.9 s.

**Cause.** Each search decoded all uncached jobs before the right one, and then evicted that one too.

**Fix.** The cache keeps 4 bytes of each hash of an evicted job, and a search skips the jobs that these rule out. A job that was just loaded replaces others.

**Test.** `shared_jobs_that_exceed_their_cache_stay_readable_and_free` in `crates/node/tests/cluster/shares.rs` counts the loads.

**Cost.** The filters take their memory from the cached jobs. A new job of the owner may add results, so it invalidates the filters of objects, and the next
download that misses decodes the jobs again. Concurrent requests do not share a load.
With 100 such jobs on a loaded machine, a download of an unknown hash took 16 to 18 s at first and after a new job of the owner, and otherwise 2 ms.
