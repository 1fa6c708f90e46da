# A repeated admission counted an upload twice

## Found by

The independent check of [the quota's leases](concurrent-uploads-exceed-quota.md), which caused it.

## Symptom

After a pause of 6 s, an empty tenant's upload of 600 kB under a quota of 1 MB got status 403 or 503.

## Cause

An admission is repeated after a lost reply or an expired lease. It added the upload's size to a bound that already had its reservation.

## Fix

The admission of an upload that has a reservation only renews it.

## Test

`a_repeated_admission_does_not_count_the_upload_twice` in `crates/replication/src/tests/quotas.rs`.

## Cost

None.
