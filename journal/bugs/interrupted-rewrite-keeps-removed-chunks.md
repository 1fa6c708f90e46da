# An interrupted rewrite kept the chunks of a removed variable

## Found by

The independent check of [the fix for terminated rewrites](terminated-rewrite-removes-metadata.md), which caused it.

## Symptom

After Ctrl-C during the commit of `to_zarr(mode="w")` to a bucket, a later template with a removed variable's name read that variable's
values instead of NaN.

## Cause

The deferred signal was delivered after the metadata was published, but before the unused chunks were deleted.

## Fix

Signals also wait for that deletion. `SIGKILL` can still leave such chunks.

## Test

`test_interrupted_rewrite_deletes_the_chunks_of_a_removed_variable` in `python/tests/test_killed_writes.py`.

## Cost

Ctrl-C waits for one more request for each earlier chunk. A server that never answers makes the writer ignore `SIGTERM` meanwhile.
