# Paid steps were charged again directly after growth

## Found by

The independent test of recorded histories.

## Symptom

Jobs through new nodes paid for up to 81 executions instead of one, and their prices were final.

## Cause

A new node remembered no earlier view, so it took the claims on the new holders as complete.

## Fix

A key's claims are searched whenever one of its first three voters is not stable. The search now covers every disk that may have
the record, as in [removal-during-growth](removal-during-growth.md).

## Test

`step_records_are_found_on_old_holders_that_have_not_handed_them_off` in `crates/replication/src/tests/records/absence.rs`.

## Cost

Claims are searched until the placement is confirmed.
