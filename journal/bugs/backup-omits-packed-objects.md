# A current backup lacked protected uploads that only their packs held

## Found by

The independent test of continuous backups.

## Symptom

After four of nine disks were lost and acknowledged, the cluster served all protected uploads, but a restore of its backup lacked 22 of 400.

## Cause

An object that had lost its record and its replicas was restored only when it was read. No record named it, so the backup omitted it, and it would have vanished with its pack.

## Fix

`acknowledge-loss` restores every object in a lost range that a live pack holds, and fails if it cannot. It does so after the acknowledgement, which may be what frees space or lets a node leave.
A backup can therefore count as current shortly before that command returns.

## Cost

The command decodes the packs that list an object in a lost range.

## Test

`a_backup_after_a_loss_has_the_objects_that_only_packs_held` in `crates/hashfold/tests/membership/backups.rs`.
