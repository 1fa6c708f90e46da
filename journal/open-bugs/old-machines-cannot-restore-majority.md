# Old machines stayed out of a cluster that needed them

## Found by

The independent check of [the fix for moved data directories](old-machine-displaces-moved-disk.md), which caused it.

## Symptom

Two of three nodes moved, and their new machines were lost. The old machines retired their disks, and the cluster never served.

## Cause

Any peer's word that the member had moved was enough, although a cluster without a majority may need the old copies.

## Attempt

Retiring a disk only on the answer of a peer with a lease did not help, probably because the last node's lease outlasts its majority.
Starting the old directories at the lost machines' addresses restores the cluster.

## Test

`tests/known_bugs/operator/old-machines-cannot-restore-majority.py`.
