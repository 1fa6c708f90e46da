# One tenant's open uploads filled a holder's limit for all

## Found by

A review of the code.

## Symptom

With 1,024 slow uploads open, a holder refused every other tenant's blobs of 1 MiB or more.

## Cause

The limit did not know tenants.

## Fix

Each chunk names its tenant, and each tenant with an upload has its share of the limit.

## Test

`open_uploads_of_one_tenant_leave_room_for_another` in `crates/replication/src/tests/quotas.rs`.

## Cost

A holder may exceed 1,024 open uploads by the later tenants' shares.
