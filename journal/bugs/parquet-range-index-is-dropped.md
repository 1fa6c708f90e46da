# A Parquet file's index of consecutive integers was dropped

## Found by

The independent test of the clients' new formats and operations.

## Symptom

The years 1990 to 1999 were no variable of the dataset.

## Cause

pandas stores a `RangeIndex` only in the schema's metadata, which was not read.

## Fix

Such an index becomes the column that any other index would be, unless it is unnamed and numbers the rows from 0.

## Cost

The labels take 8 bytes for each row on the client.

## Test

`test_parquet_range_index_is_a_column_like_any_index` in `python/tests/test_archives.py`.
