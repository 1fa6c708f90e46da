# An edit of `.values` discarded the blocks that `.chunk` had set

## Found by

The second independent test of the Python package's fixes.

## Symptom

After an edit and a `resample` or `roll`, `map_blocks` got other blocks, and so returned wrong anomalies.

## Cause

The constant that replaces the expression had no request. A concatenation also took it for padding.

## Fix

The constant gets a copy of the request, which does not retain the earlier values. An operand with a request is no padding.

## Test

`python/tests/test_edge_cases.py`: `test_edited_values_keep_the_requested_blocks`.

## Cost

Each detected edit traverses the variable's expression once.
