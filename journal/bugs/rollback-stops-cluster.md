# An unnoticed rollback of one disk stopped the whole cluster

## Found by

The independent test of the leads in the core.

## Symptom

Nodes 0 to 2 of five committed entries. Node 2 was restored from an old copy, and served with nodes 3 and 4. When nodes 0 and 1
returned, either they or all nodes answered 503 for good.

## Cause

Raft assumes that committed entries never conflict. Nodes 0 and 1 could accept no append, and they made node 2 give up its vote.

## Fix

The state lists the first index and a checksum of each term, since both sides may even use the same term. A leader compares each
follower's applied entry with that list. A follower that contradicts it verifies this against the leader's state, logs its lost
entries, and replaces its log and table. It keeps its identity, because its vote may be needed. No node copies a table from a peer
that contradicts it.

No protocol can prevent the loss. Compare two runs. In the first, nodes 0 and 1 fail just after the copy is taken, and nothing
more is committed. In the second, nodes 0 to 2 commit an entry, and disk 2 is then restored. Nodes 2 to 4 have the same disks and
receive the same messages in both. They must serve in the first, since they are a majority, and so they serve in the second.
Waiting for a fourth acknowledgement would stop the cluster whenever two nodes are down.

## Test

`nodes_agree_on_one_log_after_an_unnoticed_rollback` in `crates/control/tests/cluster/rollbacks.rs`.

## Cost

Checkpoint format 4, and about 15 bytes in each reply to a heartbeat. A divergence from more than 4,096 terms ago, or from before
this release, is not detected.
