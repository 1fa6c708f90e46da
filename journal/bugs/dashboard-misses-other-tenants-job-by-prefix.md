# The operator could not open another tenant's finished job by a prefix

## Found by

The independent test of the dashboard.

## Symptom

The page said "No job ID starts with …".

## Cause

`all_tenants` covered only unfinished jobs.

## Fix

With `id_prefix` and a finished `state`, it searches every tenant that the caller can see.

## Test

`a_prefix_finds_finished_jobs_only_of_the_tenants_that_the_caller_can_see` in `crates/hashfold/tests/job_reports.rs`, and
`the_panel_follows_another_tenants_job_through_its_cancellation_and_release` in `crates/hashfold/tests/dashboard.rs`.

## Cost

The operator's search reads every tenant's jobs.
