# Three kinds of captured value reached the function changed

## Found by

The independent test of the Python package.

## Symptom

A `longdouble` read as 0, a write to a view missed its base, and `functools.wraps` lost the name.

## Cause

Arrays were copied as raw bytes, each on its own, and functions were defined again from their source.

## Fix

`longdouble` is refused. Arrays that share memory become views of one buffer. The name and Fortran
order are restored.

## Test

`python/tests/test_capture.py`: `test_value_that_would_change_is_refused`,
`test_captured_arrays_share_memory_as_the_originals_do` and `test_names_and_memory_order_are_captured`.

## Cost

None beyond the changed script.
