# A restored rolling backup discarded the newest copy of the control log

## Found by

The independent test of the operator's tools.

## Symptom

The leader was copied last, and started 3 s after the others at the restore. Their older log won. A revoked token worked again, and
`delete` kept uploads that nothing needed.

## Cause

Followers exchanged sync counts only in the poll after a start, when the restarted node still had the count of its copy. So only the
leader's copy showed that the others were old. They elected a leader without it, and the new term outranked its longer log.

## Fix

A restarted node syncs after its poll, sends its new sync count to all voters, and they save it at once. Each copy therefore shows that
the earlier ones are old, and the restored nodes wait for every voter.

## Test

`restored_followers_wait_for_the_newer_copy_of_the_leader` in `crates/control/tests/cluster/rollbacks.rs`.

## Cost

Each restart costs every voter one message and at most one sync. Clusters of more than 24 nodes avoid connections between all nodes,
so they needed [another fix](large-restore-discards-newest-copy.md).
