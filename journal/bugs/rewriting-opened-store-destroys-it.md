# `to_zarr(mode="w")` to the opened store destroyed it

## Found by

The independent test of the clients.

## Symptom

Both the input and the result were gone.

## Cause

The job that encodes the chunks checked its source files after xarray had deleted them.

## Fix

The store changes only after that job, as in `failed-to-zarr-destroys-earlier-store.md`.

## Test

`python/tests/test_output.py`: `test_opened_store_is_replaced_by_its_own_result`.

## Cost

None.
