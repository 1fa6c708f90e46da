# A function's integer result wrapped in a narrower dtype

## Found by

The independent test of the clients' leads.

## Symptom

A total of 75,000 came back as 9,464, and 1e60 as an infinite `float32`.

## Cause

`same_kind` casting narrows without a range check.

## Fix

Every result passes `checks.convert_result`, which compares the cast values with the originals. Only rounding to a float
is allowed.

## Test

`python/tests/test_functions.py`: `test_cast_that_changes_a_result_fails` and
`test_block_that_wraps_in_the_dtype_of_its_template_fails`.

## Cost

The script of every Python function changes, so its steps are executed and charged once more, unless earlier kernels are
pinned.
