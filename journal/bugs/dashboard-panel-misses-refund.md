# The panel of a finished job missed its refund

## Found by

The independent test of the dashboard.

## Symptom

The panel kept a provisional price after it had become final.

## Cause

That of [the missed release](dashboard-panel-misses-release.md).

## Fix

The same.

## Test

`the_panel_shows_a_refund` in `crates/hashfold/tests/dashboard.rs`. Its API is a mock. The original script, with three of seven
nodes down, passes too.

## Cost

None.
