# Each repeated upload moved its stripe

## Found by

The independent check of histories.

## Symptom

`ok-to-stop` never said yes while a tenant uploaded one striped blob twice a second.

## Cause

Each `PUT` has a random position, so it wrote a second stripe. The former holders then had repairs pending.

## Fix

Once the hash is known, the upload verifies a stripe that the tenant already has, and discards its own unfinished shards.

## Cost

One read of a record for each striped upload.

## Test

`an_upload_at_another_position_keeps_a_full_stripe` in `crates/replication/src/tests/stripes/repair.rs`.
