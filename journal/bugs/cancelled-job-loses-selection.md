# A cancellation removed a finished output that is a selection

**Found by** the independent test of the fixes after `52d16f94`. It was a regression of `186de489`.

**Symptom.** The selection was readable while the job ran, and gave 404 within 3 s of `cancel`, although the job had paid for its source.

**Cause.** `remove_unpaid_outputs` kept an output only if the key of its last reduction was paid for. A selection has no price, so no job claims that key.

**Fix.** A worker also remembers the output's computation hash, which a job claims for every settled step.

**Test.** `cancelled_job_keeps_a_finished_selection` in `crates/node/tests/cluster/cancelled_jobs.rs`.
Without the computation hash, it failed: the selection was unreadable after the cancellation.

**Cost.** 32 more bytes for each small output of a running job, and a second record to read after a cancellation.
