# After Ctrl-C, nodes overwrote the chunks that `to_zarr` had restored

## Found by

The independent test of the clients.

## Symptom

`SIGINT` ended a `to_zarr(mode="r+")` to a bucket while the nodes were paused. The store then had 41 new values among 150, without an
error.

## Cause

A signal drops the request's future, and with it the wait for the abandoned leases. The client restored the earlier chunks at once, and
the nodes resumed within their leases.

## Fix

The client waits until those leases have expired, and only then restores the chunks. Further termination signals are deferred during
that wait.

## Test

`test_client_changes_no_object_before_abandoned_leases_expire` in `python/tests/test_object_store.py`.

## Cost

Ctrl-C while the nodes write takes up to 18 s longer.
