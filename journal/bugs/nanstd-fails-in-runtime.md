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

## Test

The cases "deviation" and "deviation in xarray" in `python/tests/numeric_cases.py`.

## Cost

None.
