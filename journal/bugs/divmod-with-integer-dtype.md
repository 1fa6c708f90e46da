# `np.divmod` with `dtype=int` failed or truncated

## Found by

The independent check of [the fix for NumPy's casts](unchecked-integer-conversions.md), which caused the failure.

## Symptom

With two outputs, small values raised `TypeError`. Without them, large values wrapped silently.

## Cause

The check of a ufunc's `dtype` assumed one output.

## Fix

A ufunc with two outputs and a 32-bit `dtype` fails the step if an operand exceeds 32 bits, and is otherwise called as before.

## Test

The cases "small divmod" and "divmod with dtype" in `python/tests/numeric_cases.py`.

## Cost

None.
