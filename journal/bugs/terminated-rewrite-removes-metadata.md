# A terminated rewrite of a store in a bucket left no metadata

## Found by

The independent check of the fixes of the clients' writes.

## Symptom

After `SIGTERM` during the commit of `to_zarr(mode="w")`, the store had only chunks and manifests.

## Cause

[An earlier fix](killed-bucket-rewrite-mixes-arrays.md) removes the earlier metadata before it writes the new, and did not defer signals.

## Fix

Termination signals are deferred from that removal until the commit, or the undo after a failure, is complete.

## Test

`test_termination_signal_waits_for_the_metadata_of_a_rewrite` in `python/tests/test_killed_writes.py`.

## Cost

If the bucket stops answering then, a signal waits for the requests' timeouts. `SIGKILL`, a signal to a write outside the main thread, or a
bucket that also refuses the undo still leaves a store that does not open. Its metadata is in the client's temporary directory.
