# The summary of a stopped job did not mention its budget

## Found by

The independent test of the dashboard.

## Symptom

With twelve other failed outputs, neither the summary nor the dashboard said that the budget had stopped the job.

## Cause

The summary has ten errors, and those of failed steps came first.

## Fix

The budget's error now follows directly after determinism faults.

## Test

`the_summary_names_the_budget_and_the_step_beyond_it_before_other_failures` in `crates/hashfold/tests/job_reports.rs`.

## Cost

None.
