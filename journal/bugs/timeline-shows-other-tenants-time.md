# A job of 7 ms showed another tenant's 6 s on each node

## Found by

The independent test of the dashboard.

## Symptom

The second tenant to run a graph saw slots that executed for a thousand times the job's duration.

## Cause

An unpaid memo hit is shown as an execution, with its recorded duration, so that the timeline does not reveal it. The excess did.

## Fix

`add_shared_work` adds at most the time for which the node's slots were idle in this run. A short step looks as it would if it had
executed, and a long one shows only what the job's elapsed time shows already.

Omitting shared steps was rejected: `executing_us == 0` would then reveal even a step of microseconds, which elapsed time does
not.

## Test

`another_tenants_executions_show_in_no_counter_and_take_no_longer_than_the_job` in `crates/hashfold/tests/job_reports.rs`.

## Cost

None.
