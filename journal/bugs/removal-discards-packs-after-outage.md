# A removal discarded packs if most of their nodes were down when it began

## Found by

A review of the fix of `remove-hangs-beside-down-node`.

## Symptom

Five of seven old nodes were down when all seven were removed. They returned and left, and the packs of a finished job were gone.

## Cause

The staying voters found too few fragments, took the packs for the remains of failed attempts, and ended their survey. It counted as
complete although the leaving voters had not answered.

## Fix

A survey gives up a pack only if it could not be decoded even with a fragment from every voter that has not answered.

## Test

`the_packs_on_leaving_nodes_that_are_down_survive_their_removal` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

In that case the running nodes leave only once the others have returned or left. A survey still misses a pack whose nodes are all down.
