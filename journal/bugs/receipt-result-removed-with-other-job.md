# The result in a receipt was removed when a different job was released

## Found by

The independent test of the core.

## Symptom

Two jobs had a step, and the first returned it. After a receipt, the release of the first job removed the result.

## Cause

`publish_steps` ran no evaluation if the results were published and stored.

## Fix

It runs one for every receipt that it can issue.

## Test

`the_result_in_a_receipt_stays_until_the_last_job_with_its_step_is_released` in `crates/node/tests/cluster/release/scope.rs`.

## Cost

Each receipt is a job, which executes nothing if its results are stored.
