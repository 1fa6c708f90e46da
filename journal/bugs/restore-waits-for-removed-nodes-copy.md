# A restore waited indefinitely if the last copy was that of a removed node

## Found by

The independent test of the fixes after `52d16f94`.

## Symptom

Nodes 0 to 3 were copied, and node 4 was removed and then copied. All copies were marked and started, and none served.

## Cause

The removed node had the newest log, but only a member could be the source, and no other node may give up a newer log.

## Fix

A removed node whose `admin-token` holds an operator's token can be the source. The entry that founds the cluster makes it a member again, as a new disk that keeps its data.
Among equal logs, a member's is preferred.

A restore also clears the marks of drained members. If the last copy was taken between a node's mark and its removal, the restored cluster could otherwise remove
that node before it had handed off the data that the earlier copies lack.

## Cost

The operator removes the node again, like any other removed node that joins a restore. A drained member confirms its handoff again after a restore.

## Test

`a_rolling_backup_that_ends_with_a_removed_node_is_restored` in `crates/hashfold/tests/membership/restores.rs`. The tests `a_removed_node_*` and
`a_restore_clears_the_mark_of_a_drained_member` in `crates/control/tests/cluster/restores.rs`.
