# `interp(method="nearest")` selected another cell at cell edges

## Found by

The independent test of the clients and connectors.

## Symptom

On a 0.1 degree grid, some cells were repeated and others dropped.

## Cause

A rounded fraction was compared with 0.5, but SciPy compares the target with a midpoint in the grid's dtype.

## Fix

`find_nearest_indexes` does as SciPy along one dimension.

## Test

`python/tests/test_edge_cases.py`: `test_nearest_cell_of_an_edge_is_xarrays`.

## Cost

The correction has a new kernels hash, so that pinning the earlier one keeps its results. Steps run once more after the upgrade.
