# The panel of a finished job missed its release

## Found by

The independent test of the dashboard.

## Symptom

The panel never changed once its job had finished.

## Cause

The page reloaded a finished job only after a new determinism fault.

## Fix

It always polls the status, and reloads the summary if the status, the faults or the suspects have changed, or an output is
unconfirmed. Such an output also read as a determinism fault, and now has its own words.

## Test

`the_panel_follows_another_tenants_job_through_its_cancellation_and_release` in `crates/hashfold/tests/dashboard.rs`.

## Cost

One status request a second for each open page.
