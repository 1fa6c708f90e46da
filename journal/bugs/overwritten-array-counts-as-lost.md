# Chunks that xarray omitted in a rewrite counted as lost

## Found by

The independent test of the clients.

## Symptom

`open_dataset` refused an intact store after xarray had overwritten a result with missing values.

## Cause

Only a region write of an array with `hashfold_computation` kept its empty chunks.

## Fix

Any write from memory to an array with that attribute or a manifest keeps them. With `write_empty_chunks=False`, a write of the
whole array removes its manifests.

## Test

`python/tests/test_output.py`: `test_missing_values_from_memory_are_no_lost_chunks`.

## Cost

A write to an existing array looks for its manifest. A process that has not imported `hashfold` still causes the error, which
names the remedy.
