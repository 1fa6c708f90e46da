# A function that only read a captured array and its view failed

## Found by

The independent test of the Python package's fixes.

## Symptom

`scipy.signal.sosfilt` refused a filter whose slice was captured too.

## Cause

[The first fix](captured-value-changed.md) made arrays that share memory read-only, and typed memoryviews refuse those.

## Fix

They stay writable. Failing the step if their bytes had changed [was not enough](restored-shared-array-evades-check.md).

## Test

`python/tests/test_capture.py`: `test_captured_arrays_share_memory_as_the_originals_do`.

## Cost

None.
