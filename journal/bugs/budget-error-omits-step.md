# The budget's error did not name the step that did not fit

## Found by

The independent test of the dashboard.

## Symptom

The error named only an output that had never started.

## Cause

Every withheld output got the same text, without a step.

## Fix

The text ends with the first step that was executed or found, and that the budget does not cover. It is the same whether the step
was aborted, finished or shared.

## Test

`the_summary_names_the_budget_and_the_step_beyond_it_before_other_failures` in `crates/hashfold/tests/job_reports.rs`.

## Cost

One pass over the steps of a stopped job.
