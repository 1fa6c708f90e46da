# Through kerchunk references, NetCDF's default fill value was read as data

## Found by

The independent test of the clients' new formats and operations.

## Symptom

A half-written variable had the mean 4.98e36, and an unwritten chunk of integers was 0.

## Cause

References were decoded as any Zarr store.

## Fix

If the first original file is NetCDF, its default fill values and absent chunks are missing.

## Cost

Opening references reads 4 bytes of that file.

## Test

`test_unwritten_values_are_missing_through_references` in `python/tests/test_archives.py`.
