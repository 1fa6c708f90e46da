# A reopened Zarr store lacked new variables

## Found by

The independent test of the clients and connectors.

## Symptom

Through s3fs, a second `open_dataset` in one process omitted a variable that was added since.

## Cause

Zarr listed the group through another s3fs instance, whose cache nothing cleared.

## Fix

`SnapshotStore` reads through the instance whose cache the listing has cleared.

## Test

`test_store_that_s3fs_reopens_has_its_new_variable` in `python/tests/test_object_store.py`.

## Cost

None.
