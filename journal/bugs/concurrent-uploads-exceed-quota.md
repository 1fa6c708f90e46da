# Concurrent uploads exceeded a storage quota when their accountant failed

## Found by

A review of the quota, by reading. A rolling restart of real nodes during a slow upload then confirmed it.

## Symptom

Two uploads of 600,000 bytes were both acknowledged under a quota of 1,000,000, in 4 of 4 runs.

## Cause

An accountant that had restarted, or had not heard from an uploading node for 10 s, knew no reservation for its upload. That upload
continued all the same.

## Fix

A reservation is a lease of 4 s, which the accountant grants only after a read barrier. An upload whose lease has ended pauses until it
is admitted again. A new accountant takes only renewals for its first 5 s.

## Test

The two tests `concurrent_uploads_stay_within_the_quota_*` and `an_upload_resumes_once_it_reaches_its_accountant_again` in
`crates/replication/src/tests/quotas.rs`.

## Cost

Only tenants with a storage quota pay: a read barrier for each admission, a renewal each second, and up to 5 s after a change of the
accountant. An upload fails after about 19 s without an accountant. An upload that fails so may have had its last write in flight,
which can still be stored beyond the quota.
