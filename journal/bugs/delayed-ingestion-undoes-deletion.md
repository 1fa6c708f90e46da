# A delayed ingestion undid a deletion

## Found by

The independent test of the fixes of bills and uploads.

## Symptom

A delayed attempt of `put s3://...` stored an object again after its deletion.

## Cause

[The fix for uploads](delayed-put-undoes-deletion.md) gave no epoch to ingestions.

## Fix

They carry one too. The hash of a large object is unknown until it is stored, so its grant gets the client's epoch, and any later
tombstone revokes it.

## Test

`a_delayed_stream_of_unknown_hash_does_not_undo_a_deletion` in `crates/node/tests/cluster/delayed_deletion.rs`.

## Cost

One more request for each batch.
