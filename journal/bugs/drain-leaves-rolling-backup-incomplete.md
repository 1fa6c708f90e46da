# A drain before a node's copy left a rolling backup incomplete

## Found by

Reading the fix for [restarts before a copy](restart-leaves-rolling-backup-incomplete.md). A script then drained three of seven nodes after three others were copied.

## Symptom

One of 300 uploads from before the first copy was `lost` after the restore, which reported it.

## Cause

The drained nodes dropped replicas, shards and records in favour of nodes that had been copied without them.

## Fix

Unless all new holders are known to be uncopied, a draining node *retires* its data instead of dropping it. It takes every step of a drop but the removal, and its
process then treats the data as absent. So the drain ends as before, and the directory still has the data. A confirmation or a restart makes it ordinary data, which is handed off again.

| option | verdict |
| --- | --- |
| Delay the drain | No node can tell a backup from an upgrade, so drains would wait for a week after each. |
| Prefer uncopied holders | There are none once the remaining nodes are copied. |
| Link the files into a snapshot | Erasure writes into segments, and a restore would need an import. |

After the restore, only a node with such a shard may find enough of them, so that node then rebuilds the stripe itself. It also asks the holders at its shard's position, in case a second upload
has moved the stripe.

A removed node's directory must still be copied. Nothing can put its data into copies that are already taken.

## Cost

For a week after a restart that follows `ok-to-stop`, a drain frees no space on a disk that has room. A deleted object's retired copy stays until the hourly sweep.
Each retired object takes about 50 bytes of memory. A draining node refuses comparisons of records, which only a node with an old view sends.

## Test

The tests in `crates/replication/src/tests/stripes/backups.rs`. `crates/replication/tests/drop_model.rs` has retired copies, and loses one if a confirmation leaves it retired.
