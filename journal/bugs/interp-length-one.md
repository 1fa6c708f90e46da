# Pointwise `interp` gave NaN if a dimension had length 1

## Found by

The independent test of the clients and connectors.

## Symptom

Every station was NaN for data with one level.

## Cause

The fraction between a label and itself was 0 / 0.

## Fix

It is 0.

## Test

`python/tests/test_edge_cases.py`: `test_points_are_interpolated_at_the_only_level`.

## Cost

The correction has a new kernels hash, so that pinning the earlier one keeps its results. Steps run once more after the upgrade.
