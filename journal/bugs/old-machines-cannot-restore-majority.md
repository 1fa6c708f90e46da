# Old machines stayed out of a cluster that needed them

## Found by

The independent check of [the fix for moved data directories](old-machine-displaces-moved-disk.md), which caused it.

## Symptom

Two of three nodes moved, and their new machines were lost. The old machines retired their disks, and the cluster never served.

## Cause

Any peer's word that the member had moved was enough, although a cluster without a majority may need the old copies. A first attempt
required a peer with a lease, which does not help while the last node's lease outlasts its majority.

## Fix

An outdated disk retires only if its successor runs, or a peer completes a read barrier after the question. Until then it does not
apply for admission, which would displace a successor that is only down. If it finds that every voter answers and the current disks
are no majority, it continues like a restored backup.

## Test

`old_machines_restore_a_majority_whose_successors_are_lost` and
`an_old_machine_stays_out_if_the_majority_returns_without_its_successor` in `crates/hashfold/tests/membership.rs`.

## Cost

One new call between nodes. An old machine polls its peers every few seconds while they have no majority. It cannot tell a lost
successor from one that is down, so the old machines of a majority that start before their successors act as a restore: what only
the successors had is lost.
