# Appending one of two variables left a store that did not open

## Found by

The independent test of the clients and connectors.

## Symptom

The append succeeded, and the variables had different lengths.

## Cause

xarray resizes only the arrays that it is given.

## Fix

`prepare_append` requires exactly the store's variables along the appended dimension.

## Test

`python/tests/test_output.py`: `test_append_that_would_corrupt_the_store_is_refused`.

## Cost

None.
