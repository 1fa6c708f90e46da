# A node acknowledged uploads into a deleted segment file

## Found by

The independent test of the core.

## Symptom

After a running node's segment files were deleted, a restart with two other lost disks lost 17 of 100 later uploads.

## Cause

Writes and the scrub used open descriptors.

## Fix

A commit checks the file's link count after its sync, and repeats the write in a new segment. The store checks its newest segments
each second, and any segment at a verification. It copies the objects that a descriptor still reads, and reports the others as
lost.

A commit to a deleted log fails in the same way, until a rewrite or a restart.

## Test

`crates/store/tests/running_damage.rs`.

## Cost

One `fstat` for each commit and each verification.
