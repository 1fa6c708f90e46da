# An old copy of a smaller cluster served alone

## Found by

The independent check of the fix for [restored-cluster-never-starts](restored-cluster-never-starts.md).

## Symptom

Node 0 of five was restored from a copy in which it was the only voter. If no majority admitted it within 5 s, it served its old
state and acknowledged writes, and the other four stopped serving.

## Cause

The survey for a rolled-back majority asked the voters of the old copy, and so nobody. The poll after it did the same.

## Fix

The survey asks the peer that reported the rollback, the members and the seeds, and starts again with any newer membership in a
reply. Every voter of the newest membership must answer, and the poll that follows needs a majority of those voters. A starting
node also polls the seeds that its log does not name, so that a copy of the only voter does not serve before the report.

## Test

`old_copies_of_a_smaller_cluster_wait_for_the_later_voters` and `old_copy_of_the_only_voter_follows_the_second_voter` in
`crates/control/tests/cluster/rollbacks.rs`.

## Cost

A start without a leader takes one more election timeout if a seed has never been a member.
