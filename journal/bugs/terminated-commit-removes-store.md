# A terminated local `to_zarr` left no store, or a mix

## Found by

The independent test of the Python package's fixes.

## Symptom

`SIGTERM` during the commit left a store that did not open, or had old and new chunks.

## Cause

Each entry or chunk was renamed separately.

## Fix

`renameat2` exchanges a replaced store, group or whole array atomically. `SIGTERM`, `SIGINT` and `SIGHUP` are deferred until all
renames are done. Exchanging the root for `mode="a"` too was rejected, because it would discard what other programs write to the
store meanwhile.

## Test

`python/tests/test_output.py`: `test_store_is_whole_after_each_rename` and `test_termination_signal_waits_for_the_commit`.

## Cost

None. [A later fix](killed-write-mixes-arrays.md) covers `SIGKILL`.
