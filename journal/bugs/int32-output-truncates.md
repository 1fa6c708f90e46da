# Lists, maxima and second outputs were truncated to 32 bits

## Found by

The independent check of [the fix for operations in place](in-place-int64-truncates.md).

## Symptom

In a user's function, `+=` of a list, `np.max(out=)`, `np.maximum.at`, `np.maximum.accumulate(out=)`, an unsigned sum and
`np.divmod(out=)` wrapped large values silently in a default integer array.

## Cause

The check covered only array operands, sums and products, and ufuncs with one output.

## Fix

Every ufunc call and reduction with an output of 32 bits and a wider operand is first tried with 64-bit outputs.

## Test

The cases "list operand" to "two outputs" in `python/tests/numeric_cases.py`.

## Cost

Such a call is computed twice, and `max` and `min` take one more Python call.
