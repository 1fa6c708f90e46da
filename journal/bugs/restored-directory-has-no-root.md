# After a restore, a repeated `put` left a directory without a root

## Found by

The independent test of continuous backups.

## Symptom

A directory was stored during a backup's last round, and again after the restore. A deletion then removed one of its files.

## Cause

The backup had the tree's grant, but not the log entry of its root. `put` skipped the tree, because its grant had the current epoch.

## Fix

A restore [raises every epoch](surviving-disk-undoes-deletion.md), so the repeated `put` renews the tree and adds its root. A directory from after the backup that is not stored again is still not protected.

## Cost

None.

## Test

`a_repeated_upload_gives_a_tree_the_root_that_a_restore_has_forgotten` in `crates/node/tests/cluster/restored_histories.rs`.
