# Losses that the input formats cannot show

## A lost chunk of another program's Zarr store reads as the fill value

### Found by

The independent test of the clients.

### Symptom

xarray's integers read as 0 where a chunk's file is lost, with only a warning.

### Cause

Zarr's writers omit a chunk that holds only the fill value, and record nowhere which chunks they wrote.

### Why it is a limit

No fix is possible. The store of `[1, 2, 3, 4]` without its second chunk has the same files and bytes as the intact store of
`[1, 2, 0, 0]`, in both formats. A reader that refuses the first also refuses the second, and with it every mask or count with a
chunk of zeros. A loss is an error wherever the store has evidence of it: Hashfold's manifest, `actual_range`, a null fill value
of floats, or a coordinate's order.

### Test

`test_foreign_store_with_a_lost_chunk_has_the_bytes_of_an_intact_one` in `python/tests/test_missing_data.py` compares the two
stores.

## Values that a NetCDF writer skipped with filling off read as data

### Found by

The independent test of the clients.

### Symptom

The skipped values of a NetCDF-3 variable, or of a written NetCDF-4 chunk, read as zeros.

### Cause

With filling off, the library writes neither a fill value nor a record of what it skipped.

### Why it is a limit

No fix is possible. The file has the same bytes as one in which the writer stored those zeros. NetCDF-3 does not even record
that filling was off. NetCDF-4 does, but writers turn filling off for speed because they write every value, so refusing such
variables would refuse complete files. An unwritten chunk is missing, and a variable that is shorter than its dimension is an
error.

### Test

`test_file_with_skipped_values_has_the_bytes_of_a_complete_one` in `python/tests/test_missing_data.py` compares the two files.
