# `to_zarr` to a `ZipStore` raised `AttributeError`

## Found by

The independent test of the clients.

## Symptom

Every write of a result to a `ZipStore` failed.

## Cause

The name of the writers' lock is a hash of the store's `path`, which was assumed to be a string. That of a `ZipStore` is a `Path`.

## Fix

The path is converted to a string.

## Test

`test_result_is_written_to_a_zip_store` in `python/tests/test_output.py`.

## Cost

None.
