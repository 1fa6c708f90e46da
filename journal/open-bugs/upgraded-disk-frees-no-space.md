# After an upgrade, deletions free no space on a nearly full disk

The independent test of the operator's tools filled five disks of 128 MiB with `437c4ec` until 9 to 26 MiB were free. After the upgrade, it
deleted two thirds of the uploads, and nothing was freed in 90 s. No data is lost.

That release wrote segments of 128 MiB, and only new ones are limited to half of the reserve. Compaction needs space for all live objects
of a segment before it deletes the file. Deleting the rest of a segment's objects, or freeing other space, ends the state.

No fix was built. Compaction could copy from a segment's end and truncate it, but recovery takes a short segment for a damaged one. The
upgrade's first step asks for 128 MiB of free space.

`removal_frees_space_in_a_segment_that_is_larger_than_the_reserve` in `crates/store/tests/full_disks.rs` is the expected failure.
