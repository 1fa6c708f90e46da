# A verification of one slow step blocked downloads of directories

**Found by** the independent test of the last Rust fixes. It was a regression of 0768ddb8.

**Symptom.** With `--memory 768MiB`, `get` of a directory of 3,000 files got status 429 for as long as one step of an unrelated job of 200,000 steps was verified.

**Cause.** Loading that job's description took the reads' one overdraft, which the request kept until its response. Large trees had begun to need that budget too.

**Fix.** The request ends its reservation once it has extracted the ancestry. So does an `eval` of up to 500 steps.

**Test.** `verification_of_one_slow_step_of_a_large_job_delays_no_read` failed without the fix.

**Cost.** None. An `eval` of a larger ancestry still keeps the reservation, since nothing else counts that ancestry.
