# A stored dataset stacked its files in another order

## Found by

The independent test of the clients.

## Symptom

Two models had each other's data.

## Cause

Patterns sort whole paths, but a tree was walked by entry name.

## Fix

A tree's files are sorted by their whole paths too.

## Test

`python/tests/test_versions.py`: `test_stored_dataset_has_the_paths_and_order_of_its_pattern`.

## Cost

None.
