# A write to a captured view was missed if the function undid it

## Found by

The second independent test of the Python package's fixes.

## Symptom

A function that filled a scratch buffer through a view, and cleared it again, read zeros.

## Cause

The arrays were separate copies, and only their final bytes were compared.

## Fix

The script rebuilds them as views of one buffer, with their offsets and strides. Bytes between them are zeros, so they
do not enter the hash.

## Test

`python/tests/test_capture.py`: `test_captured_arrays_share_memory_as_the_originals_do`.

## Cost

The sandbox allocates the whole span of such arrays.
