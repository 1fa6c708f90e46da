# `store_dataset` stored wrong paths for `//` and `/./`

## Found by

The independent test of the clients.

## Symptom

The tree had names such as `.0/tas.nc`.

## Cause

Paths as typed were cut by the length of a normalized one.

## Fix

Both are normalized.

## Test

`python/tests/test_versions.py`: `test_stored_dataset_has_the_paths_and_order_of_its_pattern`.

## Cost

None.
