# A result inherited a coordinate's valid range

## Found by

The independent test of an analyst's work.

## Symptom

Values above 90 read back as NaN, after arithmetic with a latitude.

## Cause

Decoding removed the range attributes from all variables but dimension coordinates, and xarray's arithmetic merges attributes.

## Fix

Decoding removes them there too.

## Cost

An output has no range on those coordinates.

## Test

`test_result_does_not_inherit_the_range_of_a_coordinate` in `python/tests/test_store_structure.py`.
