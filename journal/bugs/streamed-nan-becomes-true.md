# A streamed NaN became `True` in a boolean Zarr array

## Found by

The independent test of the clients.

## Symptom

A store held a boolean variable. An append of a masked result stored `True` for each missing value if the result was streamed.
The same append from memory was refused.

## Cause

NumPy casts NaN to `True`. The [check of casts](appended-missing-integer-becomes-zero.md) relied on the failure of a step that
converts a missing value to an integer, but a conversion to a boolean does not fail.

## Fix

`find_unsafe_values` has the nodes look for a missing value before a floating-point variable is cast to booleans. If there is one,
the write is refused before the store changes.

## Test

`python/tests/test_output_encodings.py`: `test_streamed_missing_value_is_refused_by_a_boolean_array`.

## Cost

A streamed write of floating-point values to a boolean array takes one more job.
