# `Dataset.map_blocks` returned the first block's value of a reduced variable

## Found by

The independent test of the clients' leads.

## Symptom

A total over time was that of the first file.

## Cause

A variable without a chunked dimension was read from the first block, and nothing compared the others.

## Fix

Each step also returns a digest of such a variable, and a further step passes the first block's values on only if the
digests are equal. Refusing these variables would have refused cell areas and bounds. A `WasmFunction` cannot write
digests, so it is refused with such a template.

## Test

`python/tests/test_functions.py`: `test_variable_without_the_chunked_dimension_must_be_equal_in_all_blocks`.

## Cost

Reading such a variable runs the function on every block.
