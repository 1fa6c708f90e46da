# `lost_segment_count` could miss a loss

## Found by

A review of the known limits.

## Symptom

Data whose holders included a node that had joined or returned since the last complete repair could vanish unreported.

## Cause

The leader added such a disk to the ledger only some time after it took writes. The check also considered only the rings with none and with
all of the added disks.

## Fix

The entry that makes a disk a holder adds it to the ledger, and a repair's update is ignored if the members have changed since. The check
also uses the ring with only the lost ones of the added disks.

## Test

`a_segment_is_lost_if_it_was_while_some_added_holders_were_absent` in `crates/node/src/maintenance/losses.rs`, and the test of the ledger in
`crates/control/tests/cluster/membership.rs`.

## Cost

Each change of the members reads the ledger. A loss during growth is reported for more segments than it may have affected.
