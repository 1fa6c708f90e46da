# Another tenant's share kept `wait` from recovering an accepted job

## Found by

The independent test of shares.

## Symptom

With four of nine nodes down, `wait` stayed `unavailable` if a stranger had shared a job whose description was on those nodes.

## Cause

Every submission loads all jobs that are shared with its tenant, and so did the evaluation that recomputes lost results. One unreachable job failed it.

## Fix

An evaluation uses the shared jobs that it can load, and borrows nothing that its parent has. So do lookups, downloads and the choice of a step's job,
which report the unreachable one only with a miss. A coordinator no longer ignores all shares if one fails to load.

## Cost

An intermediate of an unreachable shared job that the recipient evaluates from its own graph does not count as borrowed.

## Test

`an_unreachable_shared_job_does_not_block_the_recovery_of_an_accepted_job` in `crates/node/tests/cluster/maintenance/lost_shares.rs`.
