# `times.astype(int)` in a function kept only 32 bits

## Found by

The independent test of the clients' leads.

## Symptom

A trend over `times.astype(int)` was -31,744.6 per day instead of 2.

## Cause

The runtime is a 32-bit platform, so `int` is `int32`.

## Fix

`functions/integers.py` wraps `astype`, `array` and `asarray` in the sandbox. A conversion whose values do not fit gives
`int64`. Always giving `int64` was rejected, since `repeat` and other functions refuse that type on a 32-bit platform. [The
other arithmetic](runtime-numeric-differences.md) is checked too.

## Test

`python/tests/test_functions.py`: `test_function_has_the_value_of_64_bit_numpy`.

## Cost

See [the other arithmetic](runtime-numeric-differences.md).
