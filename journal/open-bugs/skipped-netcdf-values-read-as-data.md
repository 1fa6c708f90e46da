# Values that a NetCDF writer skipped with filling off read as data

## Found by

The independent test of the clients.

## Symptom

The skipped values of a NetCDF-3 variable, or of a written NetCDF-4 chunk, read as zeros.

## Cause

With filling off, the library writes neither a fill value nor a record of what it skipped.

## Why it stays open

No fix is possible. The file has the same bytes as one in which the writer stored those zeros. NetCDF-3 does not even record
that filling was off. NetCDF-4 does, but writers turn filling off for speed because they write every value, so refusing such
variables would refuse complete files. An unwritten chunk is missing, and a variable that is shorter than its dimension is an
error.

## Test

`test_file_with_skipped_values_has_the_bytes_of_a_complete_one` in `python/tests/test_missing_data.py` compares the two files.
