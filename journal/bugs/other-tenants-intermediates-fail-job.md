# Another tenant's live intermediates failed a job

## Found by

The independent check of the scheduler's fixes. The fix for live values that exceed the disks caused it.

## Symptom

One job kept 200 MB live on a disk of 256 MiB. Another tenant's job with one result of 100 MB failed after 15 s, although it succeeds
alone.

## Cause

A worker counted every cached byte as available, also those that other jobs had pinned, and blamed the job whose write was refused.

## Fix

A job waits while other jobs' live values take over a quarter of the cache's space, and one of them has more than it does. The job with
the most never waits for that reason, so jobs cannot wait for each other.

## Test

`job_waits_while_the_live_values_of_another_job_fill_the_disk` in `crates/node/tests/cluster/limits/memory.rs`.

## Cost

A step whose result fits on no disk fails only after such jobs have freed their values, or after 5 minutes.
