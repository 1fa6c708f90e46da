# Two of three live nodes had themselves marked down, and uploads stopped

## Found by

The independent check of the fix for [coordinator_reaches_only_leader](coordinator_reaches_only_leader.md).

## Symptom

Two of five nodes were down, and the link between the followers failed. Every upload got 503, although the leader reached both.

## Cause

The leader marked down every node that reached too few peers. An upload counts only replicas on members that are up.

## Fix

A heartbeat reply says separately that its sender is cut off. The leader keeps as many of those nodes up, or marks them up again,
as a majority and three replicas require. The nodes cannot decide that themselves, since all of them may ask at once.

## Test

`cut_off_nodes_stay_up_while_a_majority_needs_them` and `cut_off_node_is_marked_up_when_others_fail` in
`crates/node/tests/cluster/partial_partitions.rs`.

## Cost

A cut-off node that stays up keeps its roles, so jobs that depend on it wait until a link or a node returns.
