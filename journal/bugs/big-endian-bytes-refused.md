# A big-endian NetCDF-4 byte variable was refused

## Found by

The independent test of the clients and connectors.

## Symptom

`UnsupportedFormatError` for an `int8` or `uint8` variable.

## Cause

HDF5 gives single bytes a byte order, and NumPy does not.

## Fix

The comparison of types ignores it.

## Test

`python/tests/test_versions.py`: `test_big_endian_bytes_are_read`.

## Cost

None.
