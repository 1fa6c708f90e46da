# A new group hid a Zarr format 2 store

## Found by

The independent test of the clients.

## Symptom

Readers found none of the store's earlier variables.

## Cause

Zarr created the group and its ancestors in format 3, which readers prefer.

## Fix

A new group gets its store's format, and `postcondition.py` refuses any write that gives a node both formats.

## Cost

A few tests of existence for each changed node.

## Test

`test_new_group_has_the_format_of_its_store` in `python/tests/test_store_structure.py`.
