# A relabeled result kept `hashfold_computation`

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

A file named a computation whose replay had other coordinates.

## Cause

Only the values were compared with the computed ones.

## Fix

The dimensions and the described coordinates are compared too.

## Test

`python/tests/test_output.py`: `test_relabeled_result_names_no_computation`.

## Cost

The coordinates are hashed when a result is computed, and when it is written.
