# `open_dataset` raised exceptions that are no `HashfoldError`

## Found by

The independent test of the clients and connectors.

## Symptom

An absent, truncated or empty input raised the exception of Python, h5py or Zarr.

## Cause

Nothing converted them.

## Fix

`convert_read_errors` does, around listing and opening. The new classes are also the built-in ones that were raised before.

## Test

`python/tests/test_versions.py`: `test_errors_of_opening_are_hashfold_errors`.

## Cost

None.
