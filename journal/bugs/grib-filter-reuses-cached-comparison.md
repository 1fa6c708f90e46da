# After one `filter_by_keys` found two GRIB files equal, every other filter did too

## Found by

The independent test of analyses.

## Symptom

The second of two experiments was dropped, so the mean was 5 instead of 7.

## Cause

Digests of chunks, and recipes, are cached by file, group and variable name. For GRIB, the options choose which messages a name stands for.

## Fix

A GRIB array's `group` is a hash of its messages' positions.

## Cost

None.

## Test

`test_grib_files_are_compared_for_each_filter`.
