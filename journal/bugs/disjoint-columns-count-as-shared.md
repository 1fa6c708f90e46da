# A write to one captured column of a table failed

## Found by

The second independent test of the Python package's fixes.

## Symptom

The step failed although no other captured array had those elements.

## Cause

Only the arrays' bounds were compared.

## Fix

`numpy.shares_memory` decides for arrays whose bounds overlap.

## Test

`python/tests/test_capture.py`: `test_captured_arrays_share_memory_as_the_originals_do`.

## Cost

The comparisons are quadratic in the number of such arrays.
