# Stored objects were not found after growth while two nodes were down

## Found by

The independent test of recorded histories.

## Symptom

Downloads through a new node got 404 while one old node was late with its handoff.

## Cause

The handoff counted as complete with fewer than three late nodes, and nodes that were down did not count as late.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md).

## Test

The simulation's scenario `growth`, and `an_upload_survives_growth_while_the_holders_of_its_record_are_down` in
`crates/hashfold/tests/searches.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
