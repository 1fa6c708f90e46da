# A replaced object without an ETag kept its old result

## Found by

The independent test of the clients and connectors.

## Symptom

Through s3fs, an object that was replaced within a second kept its cached hash.

## Cause

Its version was a time without the mark that delays caching.

## Fix

`get_remote_version` marks every version that is a time.

## Test

`python/tests/test_versions.py`: `test_recent_modification_time_is_no_final_version`.

## Cost

Such objects are cached only after an hour.
