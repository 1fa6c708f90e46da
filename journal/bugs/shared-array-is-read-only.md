# A function that only read a captured array and its view failed

## Found by

The independent test of the Python package's fixes.

## Symptom

`scipy.signal.sosfilt` refused a filter whose slice was captured too.

## Cause

[The first fix](captured-value-changed.md) made arrays that share memory read-only, and typed memoryviews refuse those.

## Fix

They stay writable, and the step fails afterwards if the bytes of one have changed.

## Test

`python/tests/test_capture.py`: `test_write_to_a_captured_view_fails_and_a_read_succeeds`.

## Cost

One copy of each such array in the sandbox.
