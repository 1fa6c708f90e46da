# A restart before a node's copy left a rolling backup incomplete

## Found by

Reading the fix for [uploads from before the first copy](rolling-backup-loses-earlier-upload.md).

## Symptom

Nodes restarted without being copied, and blobs were then converted. The backup lacked some.

## Cause

A node forgot the time of the first `ok-to-stop` at its restart, and dropped its parts in favour of nodes that had been copied without theirs.

## Fix

A node that starts with data asks eight peers for that time, and drops no part before one has answered.

[A marker file](full-restart-leaves-rolling-backup-incomplete.md) later replaced that, and a drain got [its own fix](drain-leaves-rolling-backup-incomplete.md).

## Cost

After a rolling restart, the last nodes keep surplus parts for up to a week too. A start sends eight further requests.

## Test

`a_rolling_backup_has_the_blobs_of_nodes_that_restart_before_their_copy` in `crates/replication/src/tests/stripes/conversion.rs`.
