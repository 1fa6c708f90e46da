# A job failed for lack of memory while the only large worker's disk was full

## Found by

The independent check of the scheduler's fixes.

## Symptom

An unrelated file filled the disk of the one node that had the memory for a step. The job failed after 8 s, and its message asked for
more `--memory`.

## Cause

The survey named that worker although it refused assignments, and each attempt on a smaller one counted toward the abort.

## Fix

The time until the abort starts anew whenever the named worker refuses steps because of other data on its disk.

## Test

`step_waits_for_a_larger_worker_whose_disk_other_data_has_filled` in `crates/scheduler/src/progress/tests/larger_workers.rs`.

## Cost

Smaller workers try the step about once a second until the space returns.
