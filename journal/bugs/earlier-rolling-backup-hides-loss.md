# Restoring an early release's rolling backup reported no lost segment

## Found by

The independent test of the operator's tools.

## Symptom

Uploads from between the copies were `not_found` instead of `lost`.

## Cause

The releases before `c489607` save their peers' sync counts only with a write to the log. If no entry is committed during a rolling backup, its
control logs are those of a stopped cluster.

## Fix

`cluster restore` counts the object records of such a copy in 4,096 parts of the ring, and stores the counts with the mark. In a stopped cluster,
each part's sum over all nodes is a multiple of three. If one is not, although its holders are present, every copy counts as outdated.
A backup that this misses has the records of a stopped one. Distrusting every such copy would have waived payments after each restore.

## Cost

Marking such a copy reads its record table. If its cluster was stopped during a write or a repair, without `ok-to-stop`, the restore reports
every segment as lost. The log file has a further kind of record.

## Test

`records_expose_a_rolling_backup_whose_logs_are_those_of_a_stopped_cluster` in `crates/node/tests/cluster/upgrade.rs`.
