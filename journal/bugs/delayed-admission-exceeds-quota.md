# An admission that was read after a pause exceeded the quota

## Found by

The independent check of the fix for [resumed uploads](resumed-upload-exceeds-quota.md).

## Symptom

A node was paused for 13 s while the admission of 3,000 bytes was in flight, and another node stored 3,000 bytes. Both succeeded under a
quota of 5,000.

## Cause

An upload's first lease began when its node read the admission. The accountant's reservation had expired by then.

## Fix

The lease counts from the request, as a renewal's does, and an admission that arrives after its lease is repeated. If the reservation
still stands, the accountant answers without waiting for other uploads' measurements.

## Test

`an_admission_that_is_read_after_its_lease_is_repeated` in `crates/replication/src/tests/quotas.rs`.

## Cost

An admission that takes over 4 s needs a second round trip. If that cannot start within 15 s of the first attempt, the upload is
`unavailable`.
