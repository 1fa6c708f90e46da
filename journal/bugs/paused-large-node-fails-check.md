# A pause of the second large node failed a job with `--execute-twice`

## Found by

The independent check of the scheduler's fixes.

## Symptom

Two of five nodes had the memory for a step. While one was paused for 12 s, the job failed, and its message asked for a second large
node.

## Cause

The survey waits for silent workers only if no large one answers. The step's executor answered, and the run gave up after eight
refusals, in 2.5 s.

## Fix

The run gives up only after a minute of refusals too, which is how long the survey waits.

## Test

`step_is_aborted_only_if_the_larger_worker_stays_unusable` in `crates/scheduler/src/progress/tests/larger_workers.rs`, which now
requires that minute.

## Cost

A check that only the step's executor has the memory for fails after a minute instead of 3 s, and is tried about once a second
meanwhile.
