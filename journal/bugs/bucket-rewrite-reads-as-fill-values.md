# A rewritten group in a bucket read as fill values

## Found by

The independent test of the clients.

## Symptom

After a group was rewritten by its own URL, or with `consolidated=False`, xarray read only fill values through the store's root.

## Cause

The new arrays got the other chunk key separator, and the root's consolidated metadata still named the deleted chunks.

## Fix

An array keeps its chunk key encoding if an ancestor has consolidated metadata that the write does not replace. A reader that opened the
store earlier [gets an error](earlier-reader-gets-fill-values.md).

## Test

`test_rewritten_group_is_read_by_earlier_consolidated_metadata` in `python/tests/test_object_store.py`.

## Cost

One request for each ancestor of each replaced array. Such a rewrite downloads backups and overwrites the chunks. If it is killed, the group
[has placeholders](killed-group-rewrite-mixes-chunks.md) until the call is repeated.
