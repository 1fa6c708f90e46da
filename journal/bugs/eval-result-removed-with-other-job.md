# The result of `eval` was removed when a different job was released

## Found by

The independent test of storage and retention.

## Symptom

Two jobs shared an intermediate step. After `eval` of that step, the release of the earlier job removed the result.

## Cause

An evaluation's parent is the job that the step's record names, and a release took every evaluation of its job.

## Fix

A release or expiry passes an evaluation to the newest retained job that has its steps, through that job's parent pin. A job that
cannot be read counts as having them. A release reads its pins again after it takes effect, so one of two concurrent releases
takes the evaluation.

## Test

`an_evaluation_stays_until_the_last_job_with_its_step_is_released` in `crates/node/tests/cluster/release/scope.rs`.

## Cost

The release of a job with evaluations may read and hash the description of every retained job of the tenant.
