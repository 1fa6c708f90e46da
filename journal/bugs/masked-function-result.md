# A masked boolean from a user's function became True

## Found by

The independent test of the Python package.

## Symptom

Every missing day counted as hot, and a masked argument contributed its fill values.

## Cause

The result was filled with NaN before its cast, and `numpy.array` dropped the mask of an argument.

## Fix

`checks.convert_result` casts first and then fills, and fails if the dtype has no NaN. `vectorize=True` uses it for each
call. An argument with masked elements is refused. The checks wrap the earlier guest functions, so pinned kernels keep
their scripts.

## Test

`python/tests/test_functions.py`: `test_masked_result_is_missing_or_fails` and
`test_argument_that_would_change_is_refused`.

## Cost

The script of every Python function changes, so its steps are executed and charged once more, unless earlier kernels are
pinned.
