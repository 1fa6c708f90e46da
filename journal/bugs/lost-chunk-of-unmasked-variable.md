# A lost chunk of an unmasked variable read as the fill value

## Found by

The independent test of the clients.

## Symptom

A deleted chunk that `to_zarr` had written read as zeros with `mask_and_scale=False` or `decode_cf=False`, and as empty strings in a
string variable.

## Cause

Only the code that masks missing values consulted the manifests.

## Fix

Opening a store checks the manifests of every variable that is not dropped.

## Test

`test_lost_chunk_of_an_unmasked_variable_is_an_error` in `python/tests/test_output.py`.

## Cost

One listing for each unmasked variable that is loaded on opening.
