# Concurrent verifications took a node beyond `--memory`

**Found by** the independent test of the core. `84dff27` has it too.

**Symptom.** 400 concurrent `verify --ancestry` of steps with 1,100 ancestors took a node with `--memory 768MiB` to 1,070 MiB. None was refused.

**Cause.** The run that repeats the steps is no job, so no limit on jobs or graphs counted it.

**Fix.** The request reserves 1,328 bytes for each step of the ancestry in [a budget for verifications](long-verification-blocks-other-tenants-reads.md), before its evaluation starts.

**Test.** `concurrent_verifications_of_large_ancestries_are_limited_and_delay_no_read` in `crates/node/tests/cluster/limits/requests.rs`.
Without the reservation, it failed: all eight verifications were admitted.

**Cost.** A verification that does not fit waits for 10 s, and then gets status 429.
Like every read below 1 MiB, an ancestry of fewer than 790 steps is not counted.
