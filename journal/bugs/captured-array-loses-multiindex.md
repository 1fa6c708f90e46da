# A captured `DataArray` lost its `MultiIndex`

## Found by

The independent test of the clients.

## Symptom

`unstack()` did nothing in the sandbox, so a zonal mean became the global one.

## Cause

Captured objects and the blocks of `map_blocks` were rebuilt from their coordinates, with the default indexes.

## Fix

A `MultiIndex`, an added index and a dropped index are restored.

## Cost

`encoding` is still not captured.

## Test

`test_xarray_objects_keep_their_indexes` in `python/tests/test_capture.py`, and
`test_function_gets_the_indexes_and_field_types_of_its_values` in `test_functions.py`.
