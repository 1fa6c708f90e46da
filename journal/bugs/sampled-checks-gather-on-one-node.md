# One node got an eighth of a job's sampled checks

## Found by

The nightly graph on 499 machines.

## Symptom

After each job, the same node got 250 to 330 of the 2,000 checks, against about 4 on other nodes. It fetched their inputs for over 10 s, and was the last machine of the next job.

## Cause

All checks of a module avoid the node that compiled it. That node's load stayed zero, so the planner's cursor never passed it, and gave every remaining step to the next node.

## Fix

The cursor passes a worker that the step avoids.

## Cost

None was measured.

## Test

`steps_that_all_avoid_one_node_are_spread_over_the_others` in `crates/scheduler/src/planner/tests.rs`.
