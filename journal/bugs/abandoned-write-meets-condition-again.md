# An abandoned bucket write met its condition again

## Found by

The independent test of the bucket writes.

## Symptom

After a partition, a node added 220 objects of a deleted export to a newer one, and replaced a single file that a later command had restored.

## Cause

Conditions had replaced the leases, but a deleted key is absent again, and an ETag returns with its contents.

## Fix

Writes hold [leases](../bucket-writes.md#leases) again. A command waits for an interrupted one before it lists or describes its keys.

## Test

The callers of `check_abandoned_write` in `crates/hashfold/tests/objects/bucket_faults.rs`, and
`test_export_lists_its_prefix_only_after_abandoned_leases_expire` in `python/tests/test_object_store.py`.
