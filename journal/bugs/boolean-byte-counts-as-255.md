# A boolean whose byte is 255 counted as 255

## Found by

The independent test of the clients and connectors.

## Symptom

The sum of a mask from a SIMD comparison or a Zarr store was 255 times too large.

## Cause

The kernels load a boolean as its byte.

## Fix

Programs cast the booleans of files and of users' procedures after reading them.

## Test

`python/tests/test_edge_cases.py`: `test_any_nonzero_boolean_byte_counts_as_one`.

## Cost

The correction has a new kernels hash, so that pinning the earlier one keeps its results. Steps run once more after the upgrade.
