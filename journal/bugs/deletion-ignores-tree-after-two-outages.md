# A deletion removed a tree's entries after two overlapping outages

## Found by

The independent test of large clusters and inputs.

## Symptom

`delete` removed entries of an uploaded tree, whose download then failed.

## Cause

The tree's pin was on substitutes that were down, and the older record without it counted as complete.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md). A deletion
with an incomplete record reads every root. One that was delayed past another removal is unavailable, since the record may lack a
later upload.

## Test

The simulation's scenario `two-outages`, and `a_delayed_deletion_spares_a_later_upload_whose_record_is_unreachable` in
`crates/node/tests/cluster/absence.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
