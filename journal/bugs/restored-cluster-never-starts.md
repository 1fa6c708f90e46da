# A cluster that was restored from rolling backups never served

## Found by

The independent test of the leads in the core.

## Symptom

After all five nodes were restored from copies that were taken in turn, four logged `not yet admitted` for good.

## Cause

Each later copy had higher sync counts for the earlier nodes. Those gave up their votes, and no majority remained to admit them.

## Fix

A rolled-back node also asks all voters for their state. If all answer, none serves, and the current disks are no majority, it
continues with its identity and polls again, so that the longest log wins. A node that does not serve logs the reason, and
docs/operations.md has a procedure for backups.

## Test

`crates/control/tests/cluster/rollbacks.rs`, and `a_cluster_that_is_restored_from_backups_serves_their_data` in
`crates/hashfold/tests/membership.rs`.

## Cost

None.
