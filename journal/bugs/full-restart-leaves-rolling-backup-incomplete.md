# A restart of all nodes, or new disks, left a rolling backup incomplete

## Found by

The independent test of the operator's tools.

## Symptom

After half of 17 nodes were copied, all restarted or the others got new disks. A conversion or a second upload then lost 6 to 12 of 60 earlier blobs from the backup.

## Cause

The time of the first `ok-to-stop` was only in memory, and [only a restarted node with data learned it from its peers](restart-leaves-rolling-backup-incomplete.md).

## Fix

`ok-to-stop` writes a marker file on every node, and `cluster restore` removes it. A node that has started with the marker counts as copied for a week. So does a
replaced disk, whose predecessor may have been copied. No node needs the time any more.

## Cost

A restart of the whole cluster after `ok-to-stop`, or a replaced disk, now also defers drops for a week. Each drop of a striped blob asks its holders, also before any `ok-to-stop`.
The store has a further empty file.

## Test

`a_rolling_backup_has_the_blobs_after_a_restart_of_all_nodes` and `a_rolling_backup_has_the_blobs_of_disks_that_are_replaced_before_or_after_their_copy` in
`crates/replication/src/tests/stripes/conversion.rs`.
