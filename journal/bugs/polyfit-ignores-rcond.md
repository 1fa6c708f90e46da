# `polyfit` ignored `rcond`

## Found by

The independent test of the clients.

## Symptom

The fit was the one without `rcond`.

## Cause

The hook passed only `skipna` on.

## Fix

An `rcond` that truncates the matrix is refused.

## Test

`python/tests/test_edge_cases.py`: `test_short_record_on_a_long_axis_is_fitted`.

## Cost

None.
