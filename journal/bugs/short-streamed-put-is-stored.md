# A chunked `PUT` that was shorter than its `?size=` was stored

## Found by

The independent test of the leads in the core.

## Symptom

A body that ended early got status 200, with the hash of the truncated blob.

## Cause

`size` was only an upper limit.

## Fix

The stream of the body fails if it ends before `size`, so nothing is stored and the status is 400.

## Test

`a_body_that_is_shorter_than_its_size_is_not_stored` in `crates/hashfold/tests/http_api.rs`.

## Cost

None.
