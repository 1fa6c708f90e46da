# Assignments through `flat` and `put`, and `np.uint`, truncated to 32 bits

## Found by

The independent test of the Python package's fixes, and a search for the same mistake.

## Symptom

In a user's function, `array.flat[:] = values`, `fill`, `put`, `putmask` and `place` wrapped `int64` values silently, and so did
`astype(np.uint)`.

## Cause

These write elements without `ndarray.__setitem__`, which had the only check. The runtime's `np.uint` has 32 bits.

## Fix

All of them share one check, which covers only the values that are written. `np.uint`, `np.ulong` and their names are `uint64`.

## Test

The cases "unsigned", "unsigned by name", and "flat assignment" to "place" in `python/tests/numeric_cases.py`.

## Cost

One Python call for each such assignment.
