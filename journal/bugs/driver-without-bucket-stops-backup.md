# One node that could not reach the bucket stopped the backup

## Found by

Reading, in the independent test of backups.

## Symptom

If that node was the backup's driver, no round completed, and a synchronous cluster returned no result.

## Cause

The ring selects the driver, which sent the requests for manifests itself.

## Fix

After each failed request, the driver sends its requests through the next node that is up. A new driver would have had to scan all records.

## Cost

A relayed page crosses the network twice. If packets are dropped, the first failure takes up to the three minutes of a request's retries.

## Test

`a_backup_continues_if_only_its_driver_cannot_use_the_bucket` in `crates/hashfold/tests/membership/backups.rs`.
