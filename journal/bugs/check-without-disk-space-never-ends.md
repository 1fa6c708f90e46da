# A check never ended if its result fitted only on the executor's disk

## Found by

The independent check of the fixes for full disks.

## Symptom

One of five nodes had space for a step's result of 300 MB. With `execute_twice`, the job was still running after 150 s.

## Cause

With up to eight workers, a step failed for disk space only after every worker had failed or refused. The executor never gets the check.

## Fix

Only the workers that may execute the step count.

## Test

`check_is_aborted_if_its_result_fits_only_on_the_executor` in `crates/scheduler/src/progress/tests/larger_workers.rs`.

## Cost

Such a check fails after 15 s, like any other step, instead of waiting for space.
