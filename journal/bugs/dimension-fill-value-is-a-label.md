# A dimension coordinate's fill value became a label

## Found by

The independent test of analyses.

## Symptom

A depth of -999 entered a mean above 50 m, and an unwritten time became the reference date.

## Cause

A dimension coordinate was exempt from the markers together with the valid range.

## Fix

Only the range is ignored, and a `fill_value` of 0 in Zarr format 2, which is zarr-python's default. Another marker is NaN, or an error for a time.

## Cost

A file with such a time is now refused.

## Test

`test_marker_in_a_dimension_is_missing` and `test_default_fill_value_of_zarr_is_a_label`.
