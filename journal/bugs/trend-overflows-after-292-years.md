# `fit_trend` gave a wrong slope for more than 292 years

## Found by

The independent test of analyses.

## Symptom

A series from 1750 to 2100 that rises gave a negative slope.

## Cause

NumPy's difference of two times wraps around at 2^63 ns. The comparisons of rounded times in `join="override"` and in the write check had the same
mistake, and took times 300 years apart for equal.

## Fix

All three call `subtract_times`, which subtracts Python's integers. Offsets that did not wrap keep their bits, and so their computations' hashes.

## Cost

None.

## Test

`test_trend_over_centuries_agrees_with_polyfit`, `test_times_centuries_apart_differ_by_more_than_rounding` and
`test_offsets_that_numpy_can_compute_keep_their_bits`.
