# Several NumPy functions truncated to 32 bits

## Found by

The independent test of the clients, and the expected failure for compiled code.

## Symptom

In a user's function, `np.require`, `np.linalg.multi_dot`, `np.arange`, `np.choose`, `np.concatenate`, `np.stack`, a ufunc with
`dtype=int`, a Python float with `out`, and `take` or `compress` with `out` wrapped large values silently.

## Cause

They cast inside compiled code, or call functions that NumPy had bound before the checks were installed.

## Fix

Each is wrapped, and gives the 64-bit result. With `out`, the step fails. Replacing the originals in every imported module was
rejected, since every step would pay for that search.

## Test

The cases "ufunc with dtype" to "stack" and "float factor" to "concatenate" in `python/tests/numeric_cases.py`.

## Cost

These functions take one or two more Python calls, and are computed twice if they produce 32-bit integers by a cast. Every function's
steps are executed once more, unless earlier kernels are pinned.
An array class whose `__array_function__` tests `func is np.concatenate` no longer matches, and fails the step.
