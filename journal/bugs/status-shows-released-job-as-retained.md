# A node that was cut off reported a released job as retained

**Found by** the independent test of the core.

**Symptom.** `GET /v1/jobs/JOB` answered `is_released: false` for 7 s after `release` had succeeded.

**Cause.** `get_job_status` took a finished job's status for final, and skipped the read barrier. But a release and a late acceptance follow the end.

**Fix.** It waits for the barrier for a finished job too.

**Cost.** One read barrier for the status of a finished job, which a node without a majority now refuses as `unavailable`. `run` and `wait` get the report instead, and are unchanged.

**Test.** `an_isolated_node_gives_no_status_of_a_finished_job` in `crates/node/tests/cluster/stale_waits.rs`.
