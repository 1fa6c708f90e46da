# A stored object was not found after damage to a log's last commit

## Found by

The independent test of recorded histories.

## Symptom

With two holders of a record down, a third whose last commit was damaged after a power loss made the object "not found".

## Cause

A log's header reached the disk only with the next commit, so the damage looked like an interrupted write, and the replica counted
as complete.

## Fix

A replica syncs the header before it acknowledges an object record. A sync after an idle time would have left a window. Step
records keep the single sync.

## Test

`damage_to_the_last_commit_of_a_replica_is_no_proof` in `crates/replication/src/tests/records/absence.rs`, and
`damage_to_the_last_commit_is_reported_after_a_sync_of_the_header` in `crates/store/tests/log.rs`.

## Cost

Each commit of object records takes two syncs instead of one.
