# A reduction changed the blocks that `map_blocks` got

## Found by

The independent test of the clients.

## Symptom

After `.chunk(time=-1).mean(...)`, a function got half a series.

## Cause

Reductions merge and split blocks for their steps, and `map_blocks` took those for the user's.

## Fix

`.chunk` marks its axes, and `map_blocks` follows the marks through the later operations and restores those blocks. Other steps
are unchanged.

## Test

`python/tests/test_edge_cases.py`: `test_map_blocks_gets_the_requested_blocks`.

## Cost

None.
