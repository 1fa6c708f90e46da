# A Dask variable beside a large lazy one lost values

## Found by

The independent test of the clients.

## Symptom

Up to half of its values were wrong in the store.

## Cause

A streamed write turned off `safe_chunks` and `align_chunks` for every variable, so Dask's tasks raced on shared chunks.

## Fix

They are turned off only for lazy variables.

## Test

`python/tests/test_output.py`: `test_unaligned_dask_variable_is_refused_or_aligned`.

## Cost

Such a write is refused without `align_chunks=True`, as in xarray.
