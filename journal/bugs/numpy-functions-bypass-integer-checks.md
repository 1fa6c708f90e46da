# More NumPy functions bypassed the integer checks

## Found by

The independent test of the clients.

## Symptom

In a user's function, `np.lcm.reduce(np.arange(1, 30))` gave -184573744 instead of 2329089562800. `np.polymul`, products of
`np.matrix`, `np.linalg.tensordot`, `np.asarray_chkfinite` and `np.subtract.reduce` also wrapped or saturated silently.

## Cause

- NumPy's modules had bound `dot`, `convolve`, `array` and `asarray` before the checks were installed.
- Only the reductions of `add` and `multiply` were checked, and not those of a `range`.
- Some operations had no check: `np.asfortranarray`, `np.fromstring`, `abs`, negation and `// -1` of -2^31, the indexes of `take`
  with `mode`, pandas' `diff`, a ufunc's `signature`, and casts to structured dtypes.

## Fix

Those names are rebound in the NumPy modules that apply them to users' values. A reduction is checked if its ufunc can overflow or
its `dtype` has 32 bits. All these cases give the 64-bit result, except that `signature`, a structured dtype and a 32-bit `out` fail
the step. A sum into a 64-bit `out`, which cannot overflow at 32 bits, no longer fails.

Still unchecked are the names that SciPy's modules bound, `divmod(-2**31, -1)`, nested fields, and an index beyond 32 bits in `take`
without `mode`, for which 64-bit NumPy raises `IndexError`.

## Test

The cases "polymul" to "diff in pandas" and "lcm.reduce" to "field" in `python/tests/numeric_cases.py`. 22 of the 26 fail without the
fix, and the others guard results that were right.

## Cost

These operations are computed twice if they produce 32-bit integers, which now includes `abs`, negation and `//`. As with other
arithmetic, the step fails if a deliberate `int32` overflows in them and that changes the result. Every function's steps are
executed once more, unless earlier kernels are pinned.
