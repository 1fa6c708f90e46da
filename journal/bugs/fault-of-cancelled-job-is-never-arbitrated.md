# The fault of a cancelled job was never arbitrated

## Found by

The independent test of jobs.

## Symptom

No node became suspect, and 19 of 20 wrong results stayed `ok`.

## Cause

Only a job that finished started its arbitrations. So did no conflict that was recorded after its run.

## Fix

The leader resumes every [open arbitration](../open-arbitrations.md), also while the job still runs.

## Cost

[That design](../open-arbitrations.md#cost) has it.

## Test

`fault_of_a_job_that_is_cancelled_or_never_ends_is_arbitrated` and `late_conflict_of_a_released_job_doubts_the_executors` in
`crates/node/tests/cluster/open_arbitrations.rs`. The simulation checks that the corrupting node is suspect or doubted after any
fault.
