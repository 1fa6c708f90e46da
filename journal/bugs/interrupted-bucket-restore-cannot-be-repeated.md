# An interrupted `cluster up --restore-from` could not be repeated

## Found by

The independent test of backups.

## Symptom

After Ctrl-C, the same command was refused, because the directory had a running cluster.

## Cause

The nodes outlive the command, and nothing showed that they were those of this restore.

## Fix

The directory records the options of the restore that founded it. A command with the same ones waits for the running nodes.

## Cost

None.

## Test

`a_restore_is_repeated_beside_its_own_nodes_but_not_beside_others` in `crates/hashfold/tests/membership/backups.rs`.
