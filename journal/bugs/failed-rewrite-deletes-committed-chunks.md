# A failed rewrite deleted the chunks that a concurrent one had committed

## Found by

The independent check of the fixes of the clients' writes.

## Symptom

Of two `to_zarr(mode="w")` to one store in a bucket, one committed and the other then failed. xarray read zeros without an error.

## Cause

Both chose the same keys, and wrote chunks before they took the lock. The failed one deleted those keys as its own. Two first writes of a
store did the same.

## Fix

A write to a bucket with `mode="w"`, `mode="w-"` or the default mode, and without a region, holds the lock from its start.
[Some writers](../open-bugs/leads.md) share no lock.

## Test

`test_failed_write_keeps_the_chunks_of_a_concurrent_one` in `python/tests/test_killed_writes.py`.

## Cost

Such writes to one URL from one machine run one at a time, even for different groups.
