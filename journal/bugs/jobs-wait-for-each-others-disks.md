# Jobs waited for each other's disks

## Found by

The independent check of the fixes for full disks and large steps. [The fix for another tenant's
intermediates](other-tenants-intermediates-fail-job.md) caused it.

## Symptom

Four jobs each kept 100 MB live on one of four workers, and then needed 200 MB. They never ended.

## Cause

That fix ranked the jobs on each worker by itself. Each job had the most on one worker, and waited without a limit on the others.

## Fix

The wait for other jobs has the same limit of 5 minutes as that for other data. A cluster-wide order of jobs was rejected: the earlier
job in that order would still fail at once because of the later one.

## Test

`wait_for_the_live_values_of_another_job_has_a_limit` in `crates/node/tests/cluster/limits/memory.rs`.

## Cost

Such jobs keep their disks for 5 minutes before one fails. A job still fails if another holds the space that it needs for longer.
