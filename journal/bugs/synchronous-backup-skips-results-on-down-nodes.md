# A round skipped the objects of nodes that failed during it

## Found by

The independent test of continuous backups.

## Symptom

Three nodes failed between a round's reads of the records and its uploads. Their objects counted as lost, so a synchronous backup returned results that it had not saved.

## Cause

The round counted the silent nodes at its start, and its later search took a silent node for one without a copy.

## Fix

The round counts the silent nodes after that search. With three or more, only an object's own holders [can prove its loss](lost-object-stops-backup-with-one-node-down.md).

## Cost

None.

## Test

`a_round_does_not_skip_the_objects_of_nodes_that_fail_during_it` in `crates/hashfold/tests/membership/backups.rs`.
