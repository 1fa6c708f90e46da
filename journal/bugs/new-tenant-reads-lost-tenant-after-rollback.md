# After an unnoticed rollback, a new tenant owned the uploads of a lost one

## Found by

The independent test of the operator's tools.

## Symptom

The log lost the creation of a tenant, and the next new tenant could download its blob.

## Cause

That tenant got the lost ID, which the records name. Only [restores skipped IDs](restored-tenant-id-reads-other-tenant.md).

## Fix

The first tenant of each [generation](delayed-deletion-takes-upload-after-rollback.md) skips 16 IDs for each unit of the generation's random ID. The skipped IDs get no tombstones,
because the other log may still prevail.

## Cost

If the lost entries have skipped IDs too, or have created over 16 tenants, two IDs are equal about once in 8,000 times. The lost tenant's objects stay on the disks.
Checkpoint 6 has a further field.

## Test

`a_new_tenant_does_not_get_the_id_of_one_that_the_log_has_lost` in `crates/node/tests/cluster/rollbacks.rs`.
