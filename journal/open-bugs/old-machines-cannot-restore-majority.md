# Old machines stayed out of a cluster that needed them

## Found by

The independent check of [the fix for moved data directories](../bugs/old-machine-displaces-moved-disk.md), which caused it.

## Symptom

Two of three nodes moved, and their new machines were lost. The old machines retired their disks, and the cluster never served.

## Cause

Any peer's word that the member had moved was enough, although a cluster without a majority may need the old copies.

## Attempts

1. Retiring a disk only on the answer of a peer with a lease did not help, probably because the last node's lease outlasts its majority.
2. `5f4cbe5` retired a disk only if its successor ran or a peer completed a read barrier, and otherwise let the old machines continue
   like a restored backup. It was reverted, because the independent check of the fixes for restores showed that it was worse than the
   bug. Old machines that booted first after a power loss lost 20 of 20 uploads and a token. During a partition, they formed a second
   cluster beside their running successors.

No node can tell a lost successor from an unreachable one, so only the operator can decide. [The manual](../../docs/operations.md#runbook)
has the remedy: starting the old directories at the lost machines' addresses restores the cluster.

## Test

`tests/known_bugs/operator/old-machines-cannot-restore-majority.py`. `old_machines_do_not_displace_stopped_successors` in
`crates/hashfold/tests/membership.rs` guards against the second attempt's regression.
