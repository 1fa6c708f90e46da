# A lost upload read as `not_found` if an earlier release had deleted and stored it again

## Found by

The independent test of the leads.

## Symptom

After an upgrade from `c489607` and the loss of three disks, about 10 of 300 such uploads were `not_found` instead of `lost`.

## Cause

The log had their tombstones, but not the `AddRegrants` entries that show a later upload.

## Fix

The first entry of format 7 records each tenant's epoch. A tombstone up to that epoch proves no absence until the tenant's maintainer has read
the object's record, and has logged a later grant. It does the same for an object in an unacknowledged lost segment.

## Cost

An upgrade reads the record of each removed object once. If a segment is lost before that ends, its removed objects read as `lost` until the
loss is acknowledged. Checkpoint 6 has a further field.

## Test

`an_upload_that_an_earlier_release_deleted_and_stored_again_can_be_lost` in `crates/node/tests/cluster/upgrade.rs`.
