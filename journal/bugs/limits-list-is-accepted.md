# A list was accepted as `limits`

## Found by

The independent test of the open leads of the Python client and the command line.

## Symptom

`"limits": [1073741824, 1000000000, 100]` was no error.

## Cause

A derived `Deserialize` also accepts a sequence.

## Fix

`limits` accepts only a map.

## Test

The table of invalid lines in `crates/client/tests/graph_file.rs`.

## Cost

None.
