# The index of a replaced shard was applied to the old shard

## Found by

The independent test of the clients and connectors.

## Symptom

Values moved to other positions without an error.

## Cause

Shard indexes, manifests, metadata and coordinates were read by path, in whichever version was current.

## Fix

Every read goes through `read_version`. `SnapshotStore` keeps each key of a Zarr store at the version in which it was first seen,
and checks the metadata again after the last listing.

## Test

`python/tests/test_versions.py`: `test_index_of_replaced_shard_is_not_used` and
`test_store_that_is_replaced_during_opening_is_an_error`.

## Cost

One more request for each metadata object, and through s3fs for each object that the client reads.
