# A Zarr append stored hours as days

## Found by

The independent test of the clients and connectors.

## Symptom

Steps that were 6 hours apart were 6 days apart after an append to a store of one time step.

## Cause

xarray encodes the new times in a finer unit, but the existing array keeps its `units`.

## Fix

`check_time_units` refuses the write. Differing units, calendars and other coordinates are refused too.

## Test

`python/tests/test_output.py`: `test_append_that_would_corrupt_the_store_is_refused`.

## Cost

None.
