# A count was refused as a vectorized boolean

## Found by

The second independent test of the Python package's fixes.

## Symptom

`output_dtypes=[bool]` failed for a function that returned 3, which NumPy and the previous release make True.

## Cause

The new check took that cast as a change of the value.

## Fix

Any value but NaN has a truth value.

## Test

`python/tests/test_functions.py`: `test_vectorized_results_have_the_declared_dtype_in_every_block`.

## Cost

None.
