# A cancelled job read as complete

## Found by

The independent test of the dashboard.

## Symptom

A job that was cancelled after 6 of 101 steps showed "Progress: 101 steps". Its status had a `finished_step_count` of 0.

## Cause

The log did not keep a job's progress, and the page printed the number of steps for every finished job.

## Fix

`RecordProgress` precedes the `Finish` of a job that did not succeed. The dashboard and the command line show both numbers. A job
that ended under an earlier release still has 0.

## Test

`a_cancelled_job_keeps_its_progress` in `crates/hashfold/tests/job_reports.rs`, and
`the_panel_follows_another_tenants_job_through_its_cancellation_and_release` in `crates/hashfold/tests/dashboard.rs`.

## Cost

A command, and one row in the control table for each job that did not succeed.
