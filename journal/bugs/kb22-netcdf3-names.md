# NetCDF-3 names were decoded as Latin-1

## Found by

The review of the package's assumptions.

## Symptom

A variable `température` had a garbled name.

## Cause

SciPy's reader decodes names as Latin-1, but the format specifies UTF-8.

## Fix

Names that are valid UTF-8 are decoded as such. Those that SciPy wrote in Latin-1 stay.

## Test

`python/tests/test_edge_cases.py`: `test_names_in_netcdf3_are_utf8`.

## Cost

None.
