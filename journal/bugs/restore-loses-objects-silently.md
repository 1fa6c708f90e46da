# A restored rolling backup lacked uploads without a report

## Found by

The independent test of the operator's tools.

## Symptom

An object was uploaded during a rolling backup, after all holders of its replicas and its record had been copied. After the restore
it was `not_found`, and `ok-to-stop` agreed. `wait` of a finished job with such an input did not return within 100 s.

## Cause

Restored nodes keep their incarnations, and the disk ledger counted a disk as lost only if its incarnation had changed. So no segment
was lost, and a recomputation took an input without a record for an unreachable one.

## Fix

A node that accepts a rollback first writes a marker file for each old copy, and reports itself as not ready for repair until the
disk ledger has them. The ledger treats those disks like replaced ones.

## Test

`a_restored_rolling_backup_reports_its_losses` in `crates/node/tests/cluster/rollbacks.rs`.
`a_cluster_that_is_restored_from_backups_serves_their_data` in `crates/hashfold/tests/membership.rs` expected a yes from `ok-to-stop`
after a rolling restore, against the manual. It now requires the refusal, and a yes after `acknowledge-loss`.

## Cost

The log has a new command, which earlier builds cannot decode. A rolling restore of more than three nodes needs `acknowledge-loss`
even if nothing was stored during the backup, and its segments stay marked as once lost. Above 24 nodes, that is every segment.
