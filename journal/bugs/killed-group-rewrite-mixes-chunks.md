# A killed rewrite of a group in a bucket showed earlier and new chunks together

## Found by

The independent test of the clients.

## Symptom

After a killed `to_zarr(mode="w")` of a group, a reader of the root's consolidated metadata got values of both versions.

## Cause

The write removed only the group's own metadata before it overwrote chunks. The root's still described them. That affected every array of
a group rewritten by its own URL, and otherwise the arrays whose keys have no separator.

## Fix

If the root's consolidated metadata stays, the group's chunks, including absent and removed ones, become placeholders. The metadata
follows, and then the new chunks. The group keeps its earlier metadata meanwhile, so that a repeated write finds the separator that the
root names. Otherwise the root's consolidated metadata [is removed first](killed-bucket-rewrite-mixes-arrays.md).

## Test

`test_killed_rewrite_of_a_group_leaves_one_version_for_the_root` in `python/tests/test_killed_writes.py`.

## Cost

Each such chunk is written twice.
