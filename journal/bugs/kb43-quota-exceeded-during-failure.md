# Uploads exceeded the storage quota during a failure

## Found by

The independent test of recorded histories.

## Symptom

A full quota admitted uploads while one link was cut.

## Cause

A segment's first holder alone counted its records, although a write may have gone to a substitute instead. A new accountant also
knew no upload in progress for 3 s, and a returning one used its old measurement.

## Fix

Substitutes list their records, and a second round counts each of those once. A change of the view ends a measurement's validity, and
renews every reservation at once. An accountant that restarts without a change of the view still learns of them only within 3 s.

## Test

`stored_bytes_include_the_records_on_substitutes` and `new_accountant_counts_the_uploads_in_progress`
in `crates/replication/src/tests/quotas.rs`.

## Cost

A measurement takes two rounds while a substitute has records of the tenant.
