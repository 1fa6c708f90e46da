# The first part of a split Parquet table got NaN as its index

## Found by

The independent test of the clients' fixes.

## Symptom

Two files with the rows 0 to 2 and 3 to 5 had the index `[nan, nan, nan, 3, 4, 5]`.

## Cause

The fix of `parquet-range-index-is-dropped` omitted an unnamed index from 0 for each file by itself, and the concatenation filled the
absent variable with NaN.

## Fix

If any file has an unnamed index, the omitted ones are added before `preprocess`, which may select rows.

## Cost

Files with an omitted index are opened before the first is passed to `preprocess`, so their loaded columns are in memory together.

## Test

`test_index_of_parquet_files_is_complete_or_absent` in `python/tests/test_archives.py`.
