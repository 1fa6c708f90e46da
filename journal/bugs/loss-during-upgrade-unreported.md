# Disks that were lost during the upgrade were not reported

## Found by

The independent test of the operator's tools.

## Symptom

Three nodes were down at the upgrade from the release without a disk ledger, and returned with empty disks. `lost_segment_count` was 0, and
`ok-to-stop` said yes although objects were missing.

## Cause

The first ledger listed only the members that were up. `ok-to-stop` ignored missing objects while every member was up.

## Fix

Until the first complete repair, the ledger lists every voter. A missing object blocks `ok-to-stop` until `acknowledge-loss` has cleared
the holders in its record.

## Test

`disks_that_are_down_before_the_first_repair_are_in_the_ledger` in `crates/control/tests/cluster/membership.rs`, and
`a_missing_object_blocks_a_stop_until_its_loss_is_acknowledged` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

None.
