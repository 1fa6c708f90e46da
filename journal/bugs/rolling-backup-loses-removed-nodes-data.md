# A restore refused the copies of nodes that had been removed during the backup

## Found by

The independent test of the operator's tools.

## Symptom

Three of eight nodes were removed after their copies. Nine of 600 earlier uploads were `lost`, and those nodes' logs said to empty their directories.

## Cause

The newest log no longer named them, and only an empty directory could join at a removed index.

## Fix

A marked copy joins at such an index too, as a new disk that keeps its data. Like any node there, it needs an operator's token.

## Cost

The operator removes those nodes again.

## Test

`a_rolling_backup_has_the_uploads_of_nodes_that_are_removed_before_their_copy` in `crates/hashfold/tests/membership/restores.rs`.
