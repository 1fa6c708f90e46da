# Renaming a local cluster silently stopped its synchronous backup

## Found by

The independent test of the operator's tools.

## Symptom

The renamed cluster returned results that a restore then lacked.

## Cause

`cluster up` gives such a directory a new ID by a restore, which stops the backup, because the directory may be a copy whose original still runs.

## Fix

With a synchronous backup, `cluster up` refuses that, and names the commands. With another backup, it says that the backup has stopped.

## Cost

Such a directory needs `cluster restore` and a new prefix.

## Test

`a_renamed_cluster_does_not_serve_without_its_synchronous_backup` in `crates/hashfold/tests/membership/backups.rs`.
