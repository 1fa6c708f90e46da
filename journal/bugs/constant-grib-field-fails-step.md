# A constant or wholly missing GRIB2 field failed its step

## Found by

The independent test of the clients' new formats and operations.

## Symptom

GDAL's field of zeros in complex packing failed the whole reduction.

## Cause

The crate `grib` checks the splitting method or the JPEG 2000 signature of a field that has no packed data.

## Fix

The client recognizes such fields by their sections, and makes them constants of the expression.

## Cost

Indexing reads the start of each section. A constant field with both a bitmap and an unsupported splitting method still fails.

## Test

`test_constant_grib_field_of_another_writer_agrees_with_cfgrib` and `test_wholly_missing_grib_field_is_nan` in
`python/tests/test_archives.py`.
