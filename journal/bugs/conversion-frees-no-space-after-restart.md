# A conversion freed no space after `ok-to-stop` and a restart of all nodes

## Found by

The independent test of the fixes after `52d16f94`.

## Symptom

On 16 nodes, `durable_bytes` grew from 39.6 MB to 57.7 MB and stayed, instead of falling to about 18 MB.

## Cause

The [marker of `ok-to-stop`](full-restart-leaves-rolling-backup-incomplete.md) never expired, and every start with it counted as a copy for a week.

## Fix

The marker's name holds the time of the last `ok-to-stop`, which is equal on all nodes, and the time until which the node counts as copied. A node that starts
with it asks up to 16 peers. If one's process has received that check, and one within the last week, this is a rolling restart, and the node counts as copied for a week.
Otherwise it does so only for as long as a peer does, so a restart of all nodes neither begins nor prolongs that week. Until the peers have answered, it counts as copied.

## Cost

Each `ok-to-stop` renames a file and syncs a directory on every node. A start with a marker sends up to 16 small requests.
If all nodes restart during the very first copy of a backup, no peer confirms that copy. Until another holder counts as copied,
a drop may leave the backup without that one node's replica or shard of an object.

## Test

`a_conversion_frees_space_after_a_restart_of_all_nodes_without_a_rolling_restart` and the tests `a_rolling_backup_has_*` in
`crates/replication/src/tests/stripes/conversion.rs`, and `a_rolling_restart_and_a_stop_check_each_expire_after_a_week` in `backups.rs` beside it.
With every restart counted as a rolling one, the first failed: the replicas stayed.
