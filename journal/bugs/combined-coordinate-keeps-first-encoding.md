# A combined coordinate was written in the first file's encoding

## Found by

The independent test of the clients.

## Symptom

Two files counted `int32` seconds from their own starts, in 1950 and 2025. Their written result had 1888 in place of 2025. Coordinates
with their own packing in each file, and `float32` times, changed too.

## Cause

`xarray.concat` keeps the first part's encoding. Lazy variables have none, but variables in memory do.

## Fix

If the parts' encodings differ, or the result has missing values, `widen_encodings` encodes and decodes the combined variable. If that
changes a value, it removes the dtype, the packing and the fill values. Times keep their units and calendar, and get 64 bits.

An encoding that fits is kept, so outputs that were right do not change. After a user's own `xarray.concat`, a value that would wrap is
[refused](appended-missing-integer-becomes-zero.md), and [one that would round](own-concatenation-rounds-labels.md) gets another encoding.

## Test

`python/tests/test_output_encodings.py`: `test_combined_coordinate_keeps_the_values_of_every_file`.

## Cost

Opening such files encodes and decodes those coordinates once more. NetCDF-3 has no `int64`, so it refuses integer times that need it.
