# A stale fencing token kept a job's packs from restoring its objects

## Found by

The independent test of [final removals](../final-removals.md).

## Symptom

A graph was submitted while an earlier job of the same graph was being released. The new job was accepted and finished. After three of
seven disks were replaced, its description was unreadable, although its packs had it.

## Cause

A finished job's token was the epoch that its node had applied when the submission arrived. A later removal left a greater tombstone,
although the submission then stored the object again. The inputs of a job whose node lagged behind the log had the same exposure.

## Fix

Each attempt to commit `Start` carries the epoch through which it has checked the removals.

## Test

`crates/node/tests/cluster/maintenance/lost_grants.rs`: `packs_restore_a_description_that_a_release_removed_during_its_submission`.

## Cost

Each attempt encodes the job's settings again.
