# `cluster remove` never returned for a running node with a full disk

## Found by

The independent test of the operator's tools.

## Symptom

The node stayed `down` and `draining`, although the others had repaired its data.

## Cause

A node that is marked down hands nothing off, but it still answered heartbeats, and only silence made it removable.

## Fix

The leader marks any leaving member that is down once repair has replaced its copies, whether or not its process runs.

## Test

`a_running_node_with_a_full_disk_is_removed_after_repair` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

None.
