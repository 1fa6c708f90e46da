# `map_blocks` got other blocks after `resample` or `cumsum`

## Found by

The independent test of the Python package's fixes.

## Symptom

Anomalies of quarterly means were all zero, because each group was a block.

## Cause

The requested blocks were lost in grouped reductions, rolls and scans.

## Fix

Those results inherit their operand's request. The groups of one requested block are one block. `.chunk` no longer erases the
request of an expression that other arrays share.

## Test

`python/tests/test_edge_cases.py`: `test_groups_and_scans_keep_the_requested_blocks`.

## Cost

None. The groups of several requested blocks remain one block each, as with Dask without flox.
