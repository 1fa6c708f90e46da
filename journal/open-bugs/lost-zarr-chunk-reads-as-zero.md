# A lost chunk of another program's Zarr store reads as the fill value

## Found by

The independent test of the clients.

## Symptom

xarray's integers read as 0 where a chunk's file is lost, with only a warning.

## Cause

Zarr's writers omit a chunk that holds only the fill value, and record nowhere which chunks they wrote.

## Why it stays open

No fix is possible. The store of `[1, 2, 3, 4]` without its second chunk has the same files and bytes as the intact store of
`[1, 2, 0, 0]`, in both formats. A reader that refuses the first also refuses the second, and with it every mask or count with a
chunk of zeros. A loss is an error wherever the store has evidence of it: Hashfold's manifest, `actual_range`, a null fill value
of floats, or a coordinate's order.

## Test

`test_foreign_store_with_a_lost_chunk_has_the_bytes_of_an_intact_one` in `python/tests/test_missing_data.py` compares the two
stores.
