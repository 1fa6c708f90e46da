# Uploads that filled the disks stopped the cluster

## Found by

The independent test of storage and retention.

## Symptom

After one tenant had uploaded until it was refused, every node was down, and `delete` could not free the space.

## Cause

Objects could take the last byte of a disk. A deletion needs log entries, and a compaction needs space before it frees any.

## Fix

A sixteenth of the file system, at most 1 GiB, is reserved. `retry_if_full`, through which every new object and fragment passes,
refuses a write that would use the reserve together with the concurrent ones. Compiled code and spilled results have the same check. A
segment is at most half of the reserve, and a compaction or a merge of a table starts only if its copy fits.

## Test

`no_kind_of_object_write_uses_the_reserve` and `a_spill_file_leaves_the_reserve_and_ends_with_its_owner_or_a_crash` in
`crates/store/tests/full_disks.rs`, and the simulation's scenario `full-disks`.

## Cost

Objects cannot use the reserve, and each write makes one `fstatvfs` call. Step records and the control log can still fill the reserve
slowly. A disk that an earlier release has filled, and that has no cache, needs an operator to free space once.
