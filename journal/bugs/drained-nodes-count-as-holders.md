# Three drained nodes that were switched off stopped a backup

## Found by

The independent test of backups.

## Symptom

Unknown hashes were `unavailable`, no round of the backup completed, and a synchronous one withheld all results.

## Cause

Each failure opened a change, which made the node a candidate for every record. Three silent candidates block every proof of absence, and their own confirmation.

## Fix

The failure of a member that has marked itself as drained opens no change. It clears that mark through the log before any write, and no write counts a
member that is down.

## Cost

None. A node that is stopped before its drain is confirmed still counts.

## Test

`three_drained_nodes_that_stop_hide_no_record` in `crates/node/tests/cluster/maintenance.rs`.
