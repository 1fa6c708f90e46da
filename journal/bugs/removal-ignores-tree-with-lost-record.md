# A release removed the entries of another job's lost directory

## Found by

The independent test of the core.

## Symptom

One job had 300 directories as inputs, and another named their files. Three of seven disks were replaced, and the second job was released.
5 to 13 of the files were then not found, although the first job was retained and its packs had them.

## Cause

A tree without a record or a copy reached nothing, although a pack could restore it. The tombstones then kept that pack from restoring
the entries. A root that was indexed while its tree had no copy also had no pin on the entries, so no later removal read it.

## Fix

`RootSearch` judges the candidates of every removal. While one is unneeded, it restores the lost objects of the roots that it has read,
and reads them again. A restoration now reports its failure, which makes the removal `unavailable`. A root with an unread tree gets
`PARTIAL_PIN`.

Restoring in `ReachedObjects` would be shorter. But a release lists its own candidates with it, and would turn its lost inputs into uploads.

## Test

`a_job_keeps_the_entries_of_packed_directories_whose_records_were_lost` in `crates/node/tests/cluster/maintenance.rs`, and the tests in
`crates/node/tests/cluster/maintenance/lost_roots.rs`.

## Cost

None without a loss. After one, a removal searches the tenant's unexpired packs, and waits for the restoration of those roots' lost objects,
blobs included. If that fails, as with full disks, the removal is `unavailable`, at most until the packs expire. A release still releases
its job. A tree whose record is restored counts as an upload, so it keeps its entries until it is deleted, even if its own job was released.
