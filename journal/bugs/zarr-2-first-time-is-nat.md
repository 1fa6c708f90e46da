# The time 0 of a Zarr v2 store with `fill_value=0` opened as NaT

## Found by

The independent test of the clients' fixes.

## Symptom

The first time was NaT, a model calendar failed to decode, and a NetCDF copy of the dataset did not open.

## Cause

The implicit `_FillValue` of a dimension was ignored in the search for missing elements, but `xarray.decode_cf` still applied it, and kept
it in the encoding.

## Fix

The attribute is removed before any decoding.

## Cost

None.

## Test

`test_default_fill_value_of_zarr_is_a_time` in `python/tests/test_labels.py`.
