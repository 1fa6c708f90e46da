# A job with `--execute-twice` never ended if its check had to go to a slow node

## Found by

The independent test of jobs, on 84dff27.

## Symptom

The step executed thousands of times on its own executor, and the job had no `waiting_for`.

## Cause

`place_step` counted the slow worker as untried, and left the choice to the planner. The planner's list omits slow workers, so it fell back to the executor.

## Fix

Each candidate says whether the planner has it, from the planner's own list. If no untried worker is in that list, `place_step` chooses one itself.

## Cost

A step that has failed on every prompt worker now tries the slow ones before it returns to them.

## Test

`check_goes_to_a_slow_worker_if_only_its_executor_is_prompt` in `crates/scheduler/src/progress/tests/larger_workers.rs`.
