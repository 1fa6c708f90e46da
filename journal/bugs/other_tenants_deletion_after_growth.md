# One tenant's deletion destroyed another's uploads after growth

## Found by

The independent test of recorded histories.

## Symptom

After growth and a restart, a second tenant uploaded and deleted the same bytes, and the first tenant's uploads were lost.

## Cause

Collection found only the second tenant's revoked grant. The first tenant's was on old holders, which the restarted nodes had
forgotten.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md).

## Test

`a_record_that_is_not_handed_off_after_growth_keeps_its_copies` in `crates/replication/src/tests/records/absence.rs`, and
`an_upload_survives_growth_while_the_holders_of_its_record_are_down` in `crates/hashfold/tests/searches.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
