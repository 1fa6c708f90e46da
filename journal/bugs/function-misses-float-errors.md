# `np.errstate` missed errors of casts, products and sums in a function

## Found by

The independent test of the clients.

## Symptom

A cast of 1e20 to `int32`, an underflow of `prod`, and an overflow of one row beside another's NaN raised nothing.

## Cause

A cast was checked only for finite operands. A reduction was judged by the greatest magnitude of its whole operand, and never for underflow.

## Fix

A cast is checked for its range and for underflow. Each result of a reduction or `matmul` is judged by the elements that enter it. `outer`,
`reduceat` and `divmod` of scalars are checked too.

## Cost

Functions' steps get new hashes. `ufunc.at` and operators of complex scalars still report nothing.

## Test

The cases from `cast of a fill value` to `scalar divmod` in `python/tests/numeric_cases.py`.
