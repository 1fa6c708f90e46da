# Valid Numba signatures and dataclass metadata failed a function

## Found by

The independent test of the clients' fixes.

## Symptom

A signature with `optional(float64)` failed the step, as did one with a list, a named tuple or a time. A dataclass was refused for a
value in a field's `metadata` that the function never read.

## Cause

The code that applies signatures knew only numbers, arrays and plain tuples. Metadata was captured like a value that the function needs.

## Fix

An optional value is converted unless it is `None`, a named tuple keeps its class, and a value that Numba does not convert is passed on.
An uncapturable value of metadata fails only when it is used, as an annotation does.

## Cost

Signatures that differ only in types that are not converted, such as two kinds of lists, are not told apart. An uncapturable key of
metadata is still refused.

## Test

`test_other_types_of_signatures_agree_with_numba` in `python/tests/test_substitutes.py`, and
`test_uncapturable_field_metadata_fails_only_when_used` in `python/tests/test_capture.py`.
