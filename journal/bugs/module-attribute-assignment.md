# An assignment to a module's attribute was ignored

## Found by

The independent test of the Python package.

## Symptom

A helper kept the value that the attribute had when it was captured.

## Cause

The stand-in and each function's globals are separate copies.

## Fix

A direct assignment is refused at capture, and any other fails the step.

## Test

`python/tests/test_capture.py`: `test_value_that_would_change_is_refused` and
`test_uncaptured_use_of_a_module_fails_even_if_it_is_caught`.

## Cost

None beyond the changed script.
