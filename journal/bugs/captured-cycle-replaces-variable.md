# A captured value that its own function named was replaced by the next one

## Found by

The independent test of the clients.

## Symptom

One settings dictionary had the values of another.

## Cause

A cycle through a function declared the container twice under one key, so the next value reused its variable's name.

## Fix

The outer visit uses the variable that the inner one declared.

## Test

`python/tests/test_capture.py`: `test_value_that_its_own_function_names_is_one_variable`.

## Cost

None.
