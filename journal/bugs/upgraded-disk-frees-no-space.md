# After an upgrade, deletions freed no space on a nearly full disk

## Found by

The independent test of the operator's tools.

## Symptom

`437c4ec` filled five disks of 128 MiB until 9 to 26 MiB were free. After the upgrade, two thirds of the uploads were deleted, and nothing
was freed in 90 s.

## Cause

That release wrote segments of 128 MiB, and only new ones are limited to half of the reserve. Compaction needed space for all live objects
of a segment before it deleted the file.

## Fix

Such a segment is compacted from its end. Each round moves the live records that fit, syncs the index, and truncates the file.

## Test

`removal_frees_space_in_a_segment_that_is_larger_than_the_reserve` and
`a_power_loss_during_the_compaction_of_a_large_segment_loses_no_object` in `crates/store/tests/full_disks.rs`.

## Cost

After a crash just after a truncation, the node reports damage, and repair finds every object present.
