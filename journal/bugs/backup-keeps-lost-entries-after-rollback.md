# After an unnoticed rollback, a backup kept the rows of the lost entries

## Found by

The independent test of the operator's tools.

## Symptom

The log lost five deletions that the bucket had. The blobs were uploaded again, and the backup was current, but its restore lacked them.

## Cause

A writer appended the rows after the last manifest's log index, without checking that the log still had that entry. The lost tombstones then revoked the new grants.

## Fix

A manifest names its entry by its point in the history of terms. If the log lacks that point, the writer saves the whole control table, in pages that void the earlier rows.
A node that waits for a synchronous backup checks the point too.

## Cost

Manifests and pages have further fields. No release had backups.

## Test

`a_backup_forgets_the_deletions_that_a_rollback_has_taken_from_the_log` in `crates/hashfold/tests/membership/backups.rs`.
