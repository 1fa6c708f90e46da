# A full node freed neither deleted objects nor its disk cache

## Found by

The independent test of storage and retention.

## Symptom

Compaction failed every 2 s for lack of space. A node whose disk another file had filled stayed down with its whole cache.

## Cause

No space was reserved for compaction, and only object writes evicted the cache. A node that is down receives none.

## Fix

Compaction uses the [reserve](full-disks-block-deletion.md). The store checks the free space every second. Below one and a half
reserves, it evicts the difference from its cache, and compacts segments of which an eighth is dead.

## Test

`removing_a_part_of_each_segment_frees_space_on_a_full_disk`, `the_cache_is_evicted_when_another_file_takes_the_reserve` and
`the_cache_yields_its_space_to_another_store_on_the_disk` in `crates/store/tests/full_disks.rs`.

## Cost

On a nearly full disk, compaction may copy seven bytes for each that it frees, and the disk cache holds only pinned objects.
