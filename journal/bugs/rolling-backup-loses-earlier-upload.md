# A rolling backup lost large uploads from before its first copy

## Found by

The independent test of the operator's tools.

## Symptom

A blob was converted or striped anew midway through a rolling backup. The restore reported it as lost.

## Cause

Nodes that were not copied yet dropped their parts in favour of nodes that had been copied without theirs.

## Fix

Before it drops a replica or a shard of a striped blob, a node asks the new holders how long ago they restarted. One that restarted after this node's first
`ok-to-stop` may have been copied. Unless the others could read the blob alone, the node keeps its part as `Deferred`, which blocks nothing. So the copies so far,
together with the remaining nodes, always have the blob. The node's own restart ends that, as do a week and a shortage of space.

| option | verdict |
| --- | --- |
| A command that begins and ends a backup | The documented procedure would stay unsafe. |
| Refuse conversions during a rolling restart | No node knows when that has ended, and a second upload moves shards too. |
| Count every restart, without `ok-to-stop` | A restart of the whole cluster would look like a backup. |

A node that restarted without being copied [forgot the earlier copies](restart-leaves-rolling-backup-incomplete.md).

## Cost

After a rolling restart, a conversion or a moved shard may free no space for a week while the disk has room, also on nodes that were copied: they cannot
tell the later restarts from another backup. A drop sends up to 16 further small requests.

## Test

`a_rolling_backup_has_the_blobs_that_are_converted_during_it` in `crates/replication/src/tests/stripes/conversion.rs`.
