# The check of an output refused elements that `where` excludes

## Found by

The independent check of [the fix for operations in place](in-place-int64-truncates.md), which caused it.

## Symptom

In a user's function, a division with `where=divisor != 0` and `out` raised under `np.errstate`, and a broadcast mask gave a false overflow.

## Cause

The check repeated the call without `where`.

## Fix

It keeps `where`, and ignores floating-point errors, which the real call reports.

## Test

The cases "selected divisors" to "selected terms" in `python/tests/numeric_cases.py`.

## Cost

None.
