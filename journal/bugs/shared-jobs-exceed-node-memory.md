# The jobs that were shared with a tenant took a node beyond `--memory`

**Found by** the independent test of the core.

**Symptom.** With 100 shared jobs of 120,000 steps, one lookup of the recipient took a node with `--memory 768MiB` from 119 to 886 MiB, where it stayed.

**Cause.** A request loaded all of a recipient's shared jobs at once, and the node cached each until its share ended.

**Fix.** A request reads them one at a time (`SharedJobReader`), and a lookup or a download stops once it has no miss left. The cache
takes an eighth of the memory for graphs.

**Test.** `shared_jobs_that_exceed_their_cache_stay_readable_and_free` in `crates/node/tests/cluster/shares.rs`.
Without the eviction, it failed: the cache took 2.7 MB of its 1 MiB. The test does not measure what one request holds.

**Cost.** Jobs that do not fit are decoded again, unless [a filter](shared-object-reads-decode-every-job.md) rules them out. An index on disk would avoid that.
With those 100 jobs on a loaded machine, a download of an unknown hash after a new job of the owner took 23 to 25 s instead of 8 to 9 s.
