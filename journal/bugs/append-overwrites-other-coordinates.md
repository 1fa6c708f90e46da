# An append relabeled the earlier steps

## Found by

The independent test of the clients.

## Symptom

A scalar, text or two-dimensional coordinate of the new data replaced the store's.

## Cause

Only dimension coordinates were compared.

## Fix

Every coordinate without the appended dimension is compared, in the store's encoding.

## Test

`python/tests/test_output.py`: `test_append_relabels_no_earlier_step`.

## Cost

An append reads those coordinates. One that differs on purpose needs `mode="a-"`.
