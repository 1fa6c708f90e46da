# A killed client's chunks overwrote a later `to_zarr`

## Found by

The independent test of the clients.

## Symptom

A client was killed while the nodes were paused in its write. A `to_zarr` of a computed result then succeeded on the same machine, and
the resumed nodes replaced 46 of its 150 values.

## Cause

Only writes by the nodes waited for the marker of an interrupted write. Objects that the client sent through s3fs did not.

## Fix

A staged write to a bucket waits for such markers before it first reads the store, and again when it gets the lock, whose holder may
have been killed. This needs no open client. A write by xarray alone or on another machine does not wait.

## Test

`test_client_changes_no_object_before_abandoned_leases_expire` in `python/tests/test_object_store.py`.

## Cost

Such a write starts up to 18 s after the kill, and Ctrl-C takes effect only after that wait.
