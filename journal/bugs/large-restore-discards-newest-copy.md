# A restored rolling backup of more than 24 nodes discarded the newest control log

## Found by

The independent test of the operator's tools, as a limit of [the fix for small clusters](restore-discards-newest-copy.md).

## Symptom

The leader of 25 nodes was copied last, and started late at the restore. The others served without it, and a token was lost.

## Cause

A restarted node of a large cluster told only the leader its new sync count, so no follower's copy showed that another was old.

## Fix

It also tells the two voters with adjacent indexes. Of two adjacent copies, the later one exposes the earlier, so the copies that
look current are no majority, and the others wait for every voter.

## Test

The cases with 25 and 26 nodes of `restored_followers_wait_for_the_newer_copy_of_the_leader` in
`crates/control/tests/cluster/rollbacks.rs`.

## Cost

Each restart in a large cluster costs up to two connections and two syncs. Backups that earlier builds wrote lack the counts.
