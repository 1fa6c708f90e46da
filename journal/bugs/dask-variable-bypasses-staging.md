# A failing Dask variable destroyed the earlier output

## Found by

The independent test of the Python package's fixes.

## Symptom

A write of a computed result beside a Dask variable emptied the output before that variable failed.

## Cause

Such a write was left to xarray.

## Fix

It is staged too, except with `compute=False`, or for Zarr with Dask's distributed scheduler, whose workers cannot reach a staged
store.

## Test

`python/tests/test_output.py`: `test_failed_dask_variable_keeps_earlier_output`.

## Cost

Such a Zarr write uses Dask's threads.
