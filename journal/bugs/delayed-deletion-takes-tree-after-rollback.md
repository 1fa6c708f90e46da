# After an unnoticed rollback, a delayed deletion took a later upload of a tree

## Found by

Reading [the fix for blobs](delayed-deletion-after-lost-epochs.md).

## Symptom

A tree was deleted, and uploaded again in entries that the log then lost. A delayed attempt of the deletion removed it.

## Cause

Only its root protected a tree's later upload, and the root was in the lost entries.

## Fix

A delayed deletion also keeps a tree whose grant shows a later upload.

## Cost

None.

## Test

`a_delayed_deletion_spares_a_later_upload_of_a_tree_whose_root_the_log_has_lost` in `crates/node/tests/cluster/rollbacks.rs`.
