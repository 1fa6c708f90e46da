# One HTTP 400 removed a write's condition

## Found by

The design review of `84dff27`.

## Symptom

After a proxy's 400, a delayed write replaced a later command's object, and both commands exited with 0.

## Cause

The node read a 400, or three replies of 412, as proof that the server lacks conditions. It also skipped the cancellation of other writes after any
refusal.

## Fix

Only a probe decides that. It sends the same kind of request to temporary keys, twice without a condition and twice with a true one. Unless exactly
the conditional ones fail, the write is repeated with its condition. Python's exports probe too.

Every write now also has `x-amz-checksum-sha256`, without which a bucket with Object Lock refuses it. No such bucket was tested.

## Cost

On a server that refuses conditions, each batch sends up to ten more requests, and the credentials must allow writes beside the key.

## Test

`a_write_keeps_its_condition_after_its_own_refusals_and_has_a_checksum` in `crates/hashfold/tests/objects/bucket_faults.rs`, and
`test_export_omits_its_condition_only_if_the_server_refuses_a_probe_too` in `python/tests/test_icechunk.py`.
