# A value was stored as NetCDF's default fill value

## Found by

The independent test of earlier leads.

## Symptom

Every minimum of a variable that was packed over the full range of `int16` read as NaN.

## Cause

The check decoded as xarray does, but Hashfold's reader masks the default fill value.

## Fix

The check gives a NetCDF integer without `_FillValue` that marker.

## Cost

Such integers are now compared with one value.

## Test

`test_default_fill_value_is_no_value` in `python/tests/test_store_structure.py`.
