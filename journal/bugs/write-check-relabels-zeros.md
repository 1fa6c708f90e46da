# A write relabeled stored zeros

## Found by

The independent test of the clients.

## Symptom

The zeros of two stations got other station names.

## Cause

A variable that equals its fill value counted as an unfilled template, although 0 is no missing value.

## Fix

It counts as unfilled only if that value reads as missing, or its labels are unwritten too.

## Cost

None.

## Test

`test_zeros_keep_their_labels` in `python/tests/test_store_structure.py`.
