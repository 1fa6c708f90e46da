# `map_blocks` got partial series after some operations

## Found by

The independent test of the clients.

## Symptom

After `.chunk(time=-1)`, `differentiate` or a user's function left the time axis split.

## Cause

Neither passed the requested blocks on.

## Fix

A function's result follows its inputs' requests along the grid, and a gradient follows its operand.

## Test

`python/tests/test_edge_cases.py`: `test_groups_and_scans_keep_the_requested_blocks`.

## Cost

None.
