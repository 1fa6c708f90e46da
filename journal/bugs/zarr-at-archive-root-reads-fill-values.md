# A Zarr store at the root of an archive read as zeros

## Found by

The independent test of the clients.

## Symptom

Every chunk counted as absent.

## Cause

Listed names were cut by the length of a path that had a leading slash, which they lack.

## Fix

`SnapshotStore` joins and removes the store's path also if it is empty.

## Test

`python/tests/test_versions.py`: `test_store_at_the_root_of_an_archive_is_read`.

## Cost

None.
