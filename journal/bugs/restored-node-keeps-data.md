# A node that was restored from a backup confirmed a truncated copy

## Found by

The independent test of the operator's tools.

## Symptom

A node rejoined from an old backup in which one blob file was short. `ok-to-stop` said yes, and the upload was unreadable without the
two other holders.

## Cause

The store trusted the size in a file's name, and repair confirmed copies from the store's index.

## Fix

The store removes a short blob file when it opens, and reports data loss. A disk that receives a new incarnation verifies all its copies,
and its repair is pending until a marker file records that. It keeps intact copies, because one of them may be the last.

## Test

`a_disk_from_a_backup_confirms_only_intact_copies` and `a_truncated_file_is_no_copy_after_a_restart` in
`crates/replication/src/tests/intact_copies.rs`.

## Cost

A start opens each blob file once. A restored disk is read once, and so is an earlier replacement disk after the upgrade.
