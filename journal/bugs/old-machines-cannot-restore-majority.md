# Old machines stayed out of a cluster that needed them

## Found by

The independent check of [the fix for moved data directories](old-machine-displaces-moved-disk.md), which caused it.

## Symptom

Two of three nodes moved, and their new machines were lost. The old machines retired their disks, and the cluster never served.

## Cause

Any peer's word that the member had moved was enough, although a cluster without a majority may need the old copies.

## Fix

Only the answer of a peer with a lease retires a disk.

## Test

`old_machines_restore_a_majority_whose_successors_are_lost` in `crates/hashfold/tests/membership.rs`.

## Cost

An old machine that starts while the cluster has no majority counts as a restored backup, and can displace a successor that returns later.
