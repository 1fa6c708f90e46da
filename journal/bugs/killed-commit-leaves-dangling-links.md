# A pattern failed after a killed `save_mfdataset`

## Found by

The independent test of the Python package's fixes.

## Symptom

If the killed write was adding files, no pattern opened the earlier ones.

## Cause

A transaction's link without a target stands for an absent file, but the pattern took it as a lost one.

## Fix

The pattern omits it, as the listing of a store does.

## Test

`test_pattern_omits_a_file_that_a_killed_write_did_not_add` in `python/tests/test_killed_writes.py`.

## Cost

None.
