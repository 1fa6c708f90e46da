# A region write used stale consolidated metadata

## Found by

The independent test of the clients.

## Symptom

300 was stored so that it read as 1500.

## Cause

xarray took the packing from the root's consolidated copy, which a write to the group's path had left stale.

## Fix

xarray never sees consolidated metadata. The commit renews every copy that the write outdates.

## Cost

A region write reads the metadata of each array of its group.

## Test

`test_region_ignores_stale_consolidated_metadata` and `test_every_consolidated_copy_follows_a_write` in `python/tests/test_store_structure.py`.
