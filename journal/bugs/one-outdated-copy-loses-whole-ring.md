# Above 24 members, one outdated copy made a restore report the whole ring as lost

## Found by

The independent test of the leads, and the review of the design.

## Symptom

With 27 current copies and one earlier copy, `ok-to-stop` reported every segment as lost.

## Cause

Too few peers learned of a restart to expose each old copy. So once one was exposed, the restore distrusted all.

## Fix

The [logged restarts](old-copies-serve-beside-newer-disks.md) name exactly the outdated copies. The earlier rule remains for a log without any, which an earlier release wrote.

## Cost

None.

## Test

`a_large_cluster_restores_exactly_its_outdated_copies_as_lost_disks` in `crates/control/tests/cluster/restores.rs`.
