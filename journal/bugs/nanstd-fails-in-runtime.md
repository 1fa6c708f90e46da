# `np.nanstd` failed in a user's function

## Found by

The independent test of the Python package's fixes.

## Symptom

`np.nanstd`, `DataArray.std` and `xr.corr` raised a `TypeError` once a library had switched on the checks of floating-point
errors.

## Cause

The checks took NumPy's marker for an omitted `where` as a mask.

## Fix

`get_selection` reads it as `True`.

The same test found four more calls that the integer checks broke, and they work again: `np.int_` dropped a mask, and `np.einsum`
with an ellipsis in a list, `np.dot` with a positional `out`, and `np.copyto` with an unselected large element failed.

## Test

The cases "deviation", "masked constructor", "einsum with lists", "dot with output" and "selected copy" in
`python/tests/numeric_cases.py`.

## Cost

None.
