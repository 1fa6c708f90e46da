# `eval` did not find a step directly after growth

## Found by

The independent test of recorded histories.

## Symptom

`eval` through a new node answered 404 for steps of an unreleased job.

## Cause

The step's record was still on old holders, and only downloads checked for a pending handoff.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md).

## Test

`step_records_are_found_on_old_holders_that_have_not_handed_them_off` in `crates/replication/src/tests/records/absence.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
