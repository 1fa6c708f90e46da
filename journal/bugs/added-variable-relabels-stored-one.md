# An added variable relabeled a stored one

## Found by

The independent test of an analyst's work.

## Symptom

A stored depth of 0.5 m became 5 m, and January became July.

## Cause

A hundredth of the smallest step counted as rounding, and one large label widened the tolerance of all.

## Fix

The tolerance follows only the labels' precision.

## Cost

Labels that differ by more are now refused.

## Test

`test_distant_labels_widen_no_tolerance` in `python/tests/test_store_structure.py`.
