# `polyfit` gave NaN for a short record on a long axis

## Found by

The independent test of the clients and connectors.

## Symptom

A cell with values only at the end of the axis had NaN coefficients. `rcond` was ignored.

## Cause

The normal equations square the condition number of the cell's part of the basis.

## Fix

Modified Gram-Schmidt runs over each cell's valid positions. An `rcond` that would truncate the matrix of all positions is
refused.

## Test

`python/tests/test_edge_cases.py`: `test_short_record_on_a_long_axis_is_fitted`.

## Cost

A fit that skips missing values takes one pass over the data for each coefficient, instead of one in all. The correction has a new
kernels hash, so that pinning the earlier one keeps its results. Steps run once more after the upgrade.
