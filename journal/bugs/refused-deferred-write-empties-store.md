# A refused deferred write emptied its store object

## Found by

The independent test of the clients.

## Symptom

After `InvalidInputError`, an Icechunk transaction or a `MemoryStore` had lost its variables.

## Cause

Tasks that run later must write to the real store, so xarray's writer ran on it, and cleared it before the check.

## Fix

`write_unstaged_store` first runs the whole call on a staged store, and discards that.

## Cost

The variables in memory are encoded twice in those two cases.

## Test

`test_refused_deferred_write_changes_no_store_object` in `python/tests/test_store_structure.py`.
