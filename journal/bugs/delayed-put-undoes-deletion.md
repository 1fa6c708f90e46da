# A delayed attempt of `put` undid a deletion

## Found by

The independent test of the core.

## Symptom

A proxy held the first attempt of a `put`, whose retry succeeded. The object was deleted, and the proxy's request then stored it
again.

## Cause

The node read the epoch when the request arrived, so the attempt counted as a new upload.

## Fix

The client reads the epoch once and passes it with every attempt. Before each grant, the node refuses an object with a later
tombstone. A client that still waits repeats the upload with a new epoch.

## Test

`a_delayed_upload_does_not_undo_a_deletion_at_any_moment` in `crates/node/tests/cluster/delayed_deletion.rs`, which starts the
attempt at each millisecond of the deletion.

## Cost

One more request, beside the one for the members, whenever a client has something to upload.
