# A reader that opened a store in a bucket before its rewrite gets fill values

## Found by

The independent test of the clients.

## Symptom

`xarray.open_zarr` opens a store, `to_zarr(mode="w")` replaces it, and the reader then loads only fill values.

## Cause

The new arrays have the other chunk key separator, and the earlier chunks are deleted.

## Fix

The earlier chunks become placeholders, so the reader gets an error. With equal keys instead, a killed write would destroy the earlier
store. The next rewrite overwrites the placeholders, and deletes the others before it publishes its metadata, so no array has one under a
key of its own. A removed variable, another Zarr format or a second rewrite affects that reader as it does with xarray alone.

## Test

`test_reader_of_a_replaced_store_gets_an_error` in `python/tests/test_object_store.py`;
`test_killed_second_rewrite_gives_the_first_reader_no_fill_values` and `test_other_writes_are_right_after_each_rewrite` in
`python/tests/test_killed_writes.py`. `test_replaced_store_keeps_no_earlier_bytes` replaces a test that allowed no earlier key. It
requires exactly one placeholder for each chunk of the replaced array, and no other earlier chunk.

## Cost

One object of 107 bytes stays for each chunk of the replaced array, which can double a store's number of objects.
