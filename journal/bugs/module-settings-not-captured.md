# A module read through `vars`, `__dict__` or `dir` was silently empty

## Found by

The independent test of the Python package.

## Symptom

The function used its defaults, and edits of the settings changed nothing.

## Cause

The stand-in for a module had only the named attributes, and guarded only `__getattr__`, with an error that a helper
could catch.

## Fix

The direct forms are refused when the function is captured. In the sandbox the stand-in intercepts every access, and an
access that it cannot answer fails the step even if the error is caught.

## Test

`python/tests/test_capture.py`: `test_value_that_would_change_is_refused` and
`test_uncaptured_use_of_a_module_fails_even_if_it_is_caught`.

## Cost

The script of every Python function changes, so its steps are executed and charged once more, unless earlier kernels are
pinned.
