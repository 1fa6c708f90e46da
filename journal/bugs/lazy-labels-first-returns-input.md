# With lazy labels, `first` and `last` returned the ungrouped input

## Found by

The independent test of the clients' new formats and operations.

## Symptom

`tas.groupby(region).first()` had the values and dimensions of `tas`. Counts and booleans of such groups were floats.

## Cause

Lazy labels list no members, and xarray returns the input if all listed groups have one member. It also fills empty groups with NaN whenever
labels are lazy.

## Fix

Both methods are refused, like `median`. If the groups are the distinct values of one variable and all its dimensions are reduced, none is
empty, so no fill value is passed.

## Cost

With bins or given labels, a group may be empty, so the result is a float, as with Dask.

## Test

`test_first_and_last_of_lazy_labels_are_refused` and `test_distinct_lazy_labels_keep_the_dtypes_of_xarray` in `python/tests/test_groups.py`.
