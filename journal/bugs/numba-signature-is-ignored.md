# The explicit signature of a `numba.njit` function was ignored

## Found by

The independent test of the clients' new formats and operations.

## Symptom

A function declared for `float64` computed in `float32`, and one declared to return `int64` returned 2.5.

## Cause

The capture kept only `py_func`, and the substitute's `jit` discarded its argument.

## Fix

Both pass the signatures on. A call selects one in Numba's order of conversions, and converts scalars and tuples. Other types, and the
option `locals`, fail the call.

## Cost

Each call of such a function is slower. Local variables still follow NumPy's rules for types.

## Test

`test_signatures_of_jit_agree_with_numba` in `python/tests/test_substitutes.py`, and `test_compiled_function_applies_its_signature` in
`test_functions.py`.
