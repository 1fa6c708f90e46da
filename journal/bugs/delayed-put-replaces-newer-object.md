# A delayed PUT replaced a newer object

## Found by

The independent test of the clients.

## Symptom

A proxy delayed the PUT of a single file until a later command had replaced it. The file then had the earlier contents.

## Cause

The server ignored `If-Match`, and no request cancels a PUT.

## Fix

On such a server, a write copies a [pending object](../bucket-writes.md#single-files), which the key's next write deletes.

## Test

`a_delayed_put_does_not_replace_a_newer_object` and `a_delayed_completion_does_not_replace_a_newer_object` in
`crates/hashfold/tests/objects/bucket_faults.rs`.
