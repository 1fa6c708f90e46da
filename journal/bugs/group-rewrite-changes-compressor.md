# A rewritten group could not be decoded through the root

## Found by

The independent test of the clients.

## Symptom

After xarray wrote a group and this package rewrote it by its own URL, a reader of the root's consolidated metadata got a decompression error.

## Cause

The new arrays kept the earlier separator, but got this package's default compressor and chunks.

## Fix

Such an array defaults to the earlier compressors and, if its shape is the same, to the earlier chunks and shards. As with xarray alone,
the root must be consolidated again if the shape, the dtype or the attributes change.

## Test

`test_rewritten_group_keeps_the_layout_that_the_root_describes` in `python/tests/test_object_store.py`.

## Cost

The chunks pass through the client unless the earlier compressor is gzip or none.
