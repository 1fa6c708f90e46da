# An upgrade with one node down left releases unavailable

## Found by

The independent test of the fixes to retention.

## Symptom

After an upgrade with one node down, releases and unknown hashes got 503 for good, if two disks had ever been replaced or removed.

## Cause

The converted state counted every replaced disk and every former member as lost. With one silent node, no placement could be confirmed.

## Fix

The leader first commits `InitializeStability`, which forgets the losses that the earlier release's disk ledger shows as repaired.
e766293 has no ledger, so after an upgrade from it the node that is down must be started or removed. The same holds with three nodes down,
since the ledger does not show which records they held as substitutes.

## Test

`an_upgrade_forgets_only_the_losses_that_the_ledger_shows_as_repaired` in `crates/node/src/maintenance/losses.rs`.

## Cost

One log entry after the upgrade.
