# `eval` of an unknown hash decoded every cancelled job

**Found by** the independent test of the core.

**Symptom.** With twelve cancelled jobs of 100,000 steps, each such request took 1 s, and 19 of 32 concurrent ones got status 429.

**Cause.** [Such jobs lack origins](cancelled-job-step-is-not-found.md), so each request decoded and hashed all their descriptions.

**Fix.** A node keeps a sorted 32-bit fingerprint of each step of the cancelled and unfinished jobs that it has searched, and decodes only a job that has the hash's fingerprint.
One search of a tenant builds the filters at a time. Origins that are written at the cancellation would delay it, and would miss unfinished jobs and those of earlier releases.

**Cost.** 4 bytes a step, up to a 64th of the memory for graphs. A node's first search still decodes each job, and so does every search for the jobs beyond that limit.

**Test.** `unknown_hashes_read_the_description_of_a_cancelled_job_only_once` in `crates/node/tests/cluster/cancelled_jobs.rs`.
