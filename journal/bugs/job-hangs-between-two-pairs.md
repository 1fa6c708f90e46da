# A job hung while two pairs of five nodes could not reach each other

## Found by

A cluster test of [the fix for checks](worker-misses-some-peers.md).

## Symptom

With the links between nodes 1 and 2 and nodes 3 and 4 cut, every node reached a majority and stayed up. A job with `--execute-twice`
finished all 341 steps, and then waited without end.

## Cause

A check needed one value from node 1 and another from node 3. Its worker missed one of them, so the coordinator marked that value lost
and had it computed again, on the same side of the cut. The check then moved to a worker that missed the other value. Roles, values and
replicas go to every node that is up, but nothing gave two such nodes a route to each other.

## Fix

A node that has missed an up peer for 15 s sends its calls to that peer through the leader, which reaches both. It uses the grid's
`Forward` packets, so the protocol is unchanged. The peer still counts as unreachable, so it remains the last choice for every role.

## Test

`job_finishes_while_two_pairs_of_workers_miss_each_other` in `crates/node/tests/cluster/partial_partitions.rs`, and the tests of the
fallback relay in `crates/transport/tests/simulated.rs`.

## Cost

The leader carries the traffic that has no other route. Each end starts to relay 15 s after its own first failed call. A relayed call
fails, and is repeated, when the link recovers or the leader changes.
