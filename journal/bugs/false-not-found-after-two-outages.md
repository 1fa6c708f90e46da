# Stored objects were not found after two overlapping outages

## Found by

The independent test of large clusters and inputs.

## Symptom

Downloads of stored objects got 404 after a restart, or after ten minutes.

## Cause

Members that went down before their handoff counted as having finished it.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md).

## Test

The simulation's scenario `two-outages`, and `an_upload_survives_two_overlapping_outages` in `crates/hashfold/tests/searches.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
