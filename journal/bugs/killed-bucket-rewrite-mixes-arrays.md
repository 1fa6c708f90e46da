# A killed rewrite of a store in a bucket left arrays of both versions

## Found by

The independent test of the clients.

## Symptom

After a kill between two arrays' metadata, a reader without consolidated metadata got one new array and one earlier one. After a kill
before the root's metadata, the repeated call deleted the chunks that the root named, and xarray read zeros.

## Cause

With the other separator, no chunk was overwritten, so the earlier metadata stayed while each document was replaced.

## Fix

A rewrite always removes the earlier metadata first, from the root down. For a group, it starts with the root's consolidated metadata,
if it will write that again.

## Test

`test_killed_rewrite_and_its_killed_repetition_leave_one_version` in `python/tests/test_killed_writes.py`.

## Cost

The store, or the group, does not open during the commit, nor after a kill there until the call is repeated. Meanwhile the other groups
have no consolidated metadata.
