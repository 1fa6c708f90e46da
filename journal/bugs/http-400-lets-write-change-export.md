# After two HTTP 400 replies, a write changed a finished export

## Found by

The design review of `84dff27`.

## Symptom

A proxy answered the reads of an export's claim with 400, and `get -o` replaced one of its objects.

## Cause

The client read every `invalid_input` as missing read permission, and the node did the same with every refusal of a `HEAD`.

## Fix

Only 401 and 403 mean that. The node reports them by `is_access_denied` in its error, and any other refusal fails the command.

## Cost

None.

## Test

`a_server_that_refuses_every_condition_takes_an_export_that_no_failed_read_exposes` in `crates/hashfold/tests/objects/bucket_faults.rs`.
