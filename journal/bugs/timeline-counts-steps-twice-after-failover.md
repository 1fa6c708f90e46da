# A timeline counted steps twice after a failover

## Found by

The independent test of the dashboard.

## Symptom

One slot executed for 41.6 s in a job of 27.5 s.

## Cause

The failed coordinator's statements are never settled, so its steps are unpaid memo hits for the successor. Those were added to
the restored timeline, which had them already.

## Fix

`add_shared_work` subtracts each node's executions in the job's earlier runs. Those of the last second, which no copy has, are
added within the node's idle time.

## Test

`a_new_coordinator_does_not_count_the_earlier_steps_again` in `crates/hashfold/tests/job_reports.rs`.

## Cost

None.
