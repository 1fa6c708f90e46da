# After an acknowledged loss, `cluster remove` failed for every node that was down

## Found by

The independent test of the fixes for membership and storage.

## Symptom

The command said that the node might have a last copy, although repair had replaced all its copies.

## Cause

The fix of `power-loss-during-removal` required that no object is missing, and an object whose loss is acknowledged stays missing.
`ok-to-stop` had the same condition for a node that is down.

## Fix

Both count only the objects whose loss is not acknowledged. An acknowledgement needs the answer of every node that could have a copy.

## Test

`an_acknowledged_loss_does_not_block_the_removal_of_a_dead_node` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

None.
