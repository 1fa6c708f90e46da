# A cancelled job did not pay for the steps of a silent worker

**Found by** a comparison of the manual with its earlier promise.

**Symptom.** With its reports blocked, a cancelled job paid for 32 of 160 finished steps.

**Cause.** The coordinator charged only the reports that arrived within 5 s.

**Fix.** If any worker has not replied, the job pays for what it knows, and runs once more from its records. That run follows resolved keys to any depth.

**Test.** `cancelled_job_pays_for_the_steps_of_workers_that_do_not_report` in `crates/node/tests/cluster/cancelled_jobs.rs`.

**Cost.** While any worker is down or silent, a cancellation also reads the job's records and may make two payments.
