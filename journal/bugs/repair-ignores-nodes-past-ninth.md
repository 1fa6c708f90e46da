# Repair ignored the nodes past the ninth

## Found by

The independent test of storage.

## Symptom

With eight of thirteen disks full, a fifth of the blobs kept two replicas after a failure.

## Cause

A write tries 24 nodes, but a repair tried the nine to which records are limited. The ranges that a change affects end there too.

## Fix

Repairs and handoffs of objects try the same 24 nodes. The holders of a record repair its object if one of its copies lies beyond those ranges,
as they do for a stripe. `tests/drop_model.rs` already permits a handoff to any three nodes.

## Cost

Up to three nodes check such an object.

## Test

`a_repair_and_a_drain_use_every_node_that_a_write_would` in `crates/replication/src/tests/repair.rs`.
