# A day was counted twice if one file had a scalar time

## Found by

The independent test of the clients and connectors.

## Symptom

The combined time axis had a day twice.

## Cause

Scalar labels were compared only if no file had an index.

## Fix

`get_labels` gives both kinds.

## Test

`python/tests/test_combining.py`: `test_scalar_time_must_not_repeat_an_indexed_one`.

## Cost

None.
