# A removal took the files of a retained directory whose record was lost

## Found by

The independent check of [the fix for removals after a loss](removal-before-loss-is-recorded.md). Commit 437c4ec has the bug too.

## Symptom

One job had 300 directories as inputs, and another named their files. Three of seven disks were replaced, and the second job was
released. That removed 5 to 13 of the files, although the first job was retained and its packs had their directories.

## Cause

A tree without a record reaches nothing, so nothing seemed to need its entries. Only the sweep refused to continue in that case.

## Fix

Before a removal takes an object, it restores from the packs whatever the examined roots name and may have lost its record, and reads
that again. It repeats this for nested trees. Refusing instead would block a tenant's removals as long as one job names a lost object.

## Test

`a_job_keeps_the_entries_of_packed_directories_whose_records_were_lost` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

After the loss of three disks, such a removal searches the tenant's packs, and what it restores counts as an upload. A tree that
no pack can restore at that moment still keeps none of its entries.
