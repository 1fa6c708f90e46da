# One long job kept every tenant's later packs from expiring

## Found by

The independent test of the operator's tools.

## Symptom

While a job ran, the fragments of deleted objects stayed on disk for 20 days.

## Cause

The pack horizon never passes an unfinished job's coverage, and a valid coverage was never renewed.

## Fix

The coordinator renews a coverage once the horizon is within a quarter of the retention period.

## Test

`a_long_job_renews_its_packs_and_lets_the_horizon_advance` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

One acceptance every two to six days for each unfinished job.
