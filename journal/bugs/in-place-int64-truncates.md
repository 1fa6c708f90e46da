# An `int64` operand was truncated in place

## Found by

The independent test of the Python package's fixes.

## Symptom

`np.zeros(n, int) += values` wrapped silently for `int64` values, and so did `out=` and `np.insert`.

## Cause

The check ran only if the result without `out` had 32 bits.

## Fix

Any ufunc or sum that writes wider operands to an `out` of 32 bits fails if its result does not fit.

## Test

The cases "wide operand", "narrow sums", "narrow maxima" and "insertion" in `python/tests/numeric_cases.py`.

## Cost

Such a call is computed twice.
