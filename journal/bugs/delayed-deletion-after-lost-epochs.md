# A delayed deletion took a later upload after the log had lost epochs

## Found by

The independent check of the fixes for restores. [The fix for uploads of lost epochs](delete-keeps-uploads-of-lost-epochs.md) caused it.

## Symptom

A deletion was confirmed. The blob was uploaded again in an epoch that a rollback then lost, and once more after the rollback. A delayed
attempt of the deletion removed it.

## Cause

A grant keeps only its highest epoch, and every deletion took a grant of a lost epoch for an earlier upload, whatever its `?epoch=` was.

## Fix

Only a deletion whose epoch is still current does so. Every confirmed deletion ends its epoch, also one that leaves no tombstone.

## Test

`a_delayed_deletion_spares_an_upload_from_an_epoch_that_the_log_has_lost` in `crates/node/tests/cluster/rollbacks.rs`.

## Cost

A deletion of such a blob that another removal overtakes reports `kept`, and the next `delete` succeeds. The loss of the
confirmed deletion itself has [another fix](delayed-deletion-takes-upload-after-rollback.md). So has [a tree's upload](delayed-deletion-takes-tree-after-rollback.md).
