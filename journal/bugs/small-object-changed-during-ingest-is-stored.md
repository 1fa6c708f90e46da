# A small object that changed during its ingest was stored as a mix

## Found by

The independent test of the clients.

## Symptom

`put s3://...` stored parts of two versions of a file that `rclone serve s3` served while it was overwritten.

## Cause

Only the path for large objects checked the version again after the last byte.

## Fix

`read_object`, which serves small ingests and `/v1/buckets/read`, does so too. A server that answers the HEAD from a stale
cache still hides the change.

## Test

`a_small_object_that_changes_during_its_response_is_refused` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

One HEAD for each small object and each range.
