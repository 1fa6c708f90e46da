# The mask of a masked array was dropped

## Found by

The independent test of the clients and connectors.

## Symptom

A product with an array from netCDF4 summed to 2e21 instead of 140.

## Cause

`np.asarray` returns the data under the mask.

## Fix

A ufunc's result is NaN wherever `numpy.ma` would mask it, including a division by zero. Every other function gets NaN for the
masked elements, and refuses masked booleans. The code of the kernels is unchanged; a custom section gives them a new hash, which
selects the corrected rules.

## Test

`python/tests/test_edge_cases.py`: `test_masked_elements_are_missing` and `test_no_function_reads_under_a_mask`.
`test_fourth_kernels_reproduce_their_release` checks the earlier rules.

## Cost

The correction has a new kernels hash, so that pinning the earlier one keeps its results. Steps run once more after the upgrade.
