# A step read a damaged intermediate on a nearly full disk

## Found by

The independent test of the core.

## Symptom

After one bit changed on the device, a job published a wrong checksum as `ok`.

## Cause

A large standard output is a mapping of a temporary file. If the store had no space to copy it, it served the mapping as verified
memory, although every page fault reads the disk again.

## Fix

Such an object is marked as mapped. The store copies and verifies each chunk that it reads or writes, and drops a damaged mapping, so
that the value is computed again.

## Test

[A result is no longer mapped](../writing-results.md). The tests are now `a_spill_file_becomes_a_blob_without_a_copy_and_is_verified_at_every_read`
in `crates/store/tests/full_disks.rs`, and `a_fault_at_any_disk_operation_is_an_abort` in `crates/sandbox/tests/spilling.rs`.

## Cost

A spilled result is hashed once more. A read error of the device under a mapping still kills the node with `SIGBUS`, which is a crash
like any other.
