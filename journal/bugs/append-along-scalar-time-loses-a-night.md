# An append along a scalar coordinate lost a night

## Found by

The independent test of an analyst's work.

## Symptom

The second night replaced the first, or with `mode="a-"` was dropped.

## Cause

xarray requires only that `append_dim` names a variable, and the check found no variable with that dimension.

## Fix

`prepare_append` refuses the write.

## Cost

None.

## Test

`test_append_along_a_scalar_is_refused` in `python/tests/test_store_structure.py`.
