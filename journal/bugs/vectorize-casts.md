# `vectorize=True` truncated floats, and turned NaN into 0

## Found by

The independent test of the Python package.

## Symptom

The values depended on the first cell of each block.

## Cause

`numpy.vectorize` did not get the inferred dtype, and casts each call's result unsafely.

## Fix

It always gets the declared or inferred dtypes, and each call's result passes `checks.convert_result` first. A whole
float may still become an integer.

## Test

`python/tests/test_functions.py`: `test_vectorized_results_have_the_declared_dtype_in_every_block` and
`test_cast_that_changes_a_result_fails`.

## Cost

One NumPy conversion for each call, except for a `float64`. The script of every Python function changes, so its steps
are executed and charged once more, unless earlier kernels are pinned.
