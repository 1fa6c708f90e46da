# Concurrent regions lost values in a shared chunk

## Found by

The independent test of the clients.

## Symptom

Eight concurrent writes of one year each returned, and about 730 days were missing.

## Cause

Each writer read a shared chunk, and replaced it later without a check.

## Fix

A commit holds the store's lock, and checks that each partly replaced chunk is as it was read. After a conflict, the write is
repeated with the lock held throughout. An append always holds it throughout.

## Test

`python/tests/test_killed_writes.py`: `test_concurrent_regions_that_share_a_chunk_are_both_stored` and
`test_concurrent_appends_are_both_stored`.

## Cost

A partly replaced chunk is read twice. A bucket's lock covers one machine, so a writer elsewhere can still commit between the
check and the PUT.
