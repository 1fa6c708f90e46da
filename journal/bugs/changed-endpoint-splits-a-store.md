# A changed `AWS_ENDPOINT_URL` split a store between two servers

## Found by

A lead from the independent tests, which the test below reproduced.

## Symptom

A process wrote to a bucket, changed `AWS_ENDPOINT_URL`, and wrote a lazy result to the same URL. The call succeeded. The first
server's store then read as fill values, and the second had only chunks.

## Cause

The nodes get the endpoint that the environment names now. The metadata went through s3fs, whose cached instance keeps the endpoint of
its first connection.

## Fix

If the cached instance is connected to another endpoint, `to_zarr` clears s3fs's instance cache and opens the store again.

## Test

`test_write_follows_a_changed_endpoint_variable` in `python/tests/test_object_store.py`.

## Cost

After such a change, other users of s3fs in the process get new instances too. Those that they hold stay as they are.
