# `map_blocks` ran on the client if it was imported first

## Found by

The independent test of the clients' leads.

## Symptom

After `from xarray import map_blocks` before `import hashfold`, the function got the whole lazy array.

## Cause

The hook replaced only the modules' attributes.

## Fix

xarray's function object gets code that calls the hook.

## Test

`python/tests/test_functions.py`: `test_map_blocks_that_was_imported_first_runs_in_the_sandbox`.

## Cost

None.
