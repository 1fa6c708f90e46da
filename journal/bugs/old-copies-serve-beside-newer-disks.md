# Above 24 nodes, a majority of old copies served

## Found by

The independent test of the leads.

## Symptom

In a cluster of 28 nodes, 19 got their unmarked copies back. All served, and confirmed uploads were `not_found`.

## Cause

Only the leader and two neighbours learned a node's sync count after its restart. If those were old copies too, nothing exposed it.

## Fix

Above 24 members, each node logs its stamp after a restart. Every node that has applied the entry then treats a process that started from less as an old copy.
Telling all peers instead would cost a sync on every node for each restart.

## Cost

One small command for each restart in a large cluster, and the state's new field `restart_stamps`. A node that stops again before that command is committed is known only to its neighbours, as before.

## Test

`a_majority_of_old_copies_does_not_serve_in_a_large_cluster` in `crates/control/tests/cluster/restores.rs`.
