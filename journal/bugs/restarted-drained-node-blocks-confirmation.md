# A drained node that restarted blocked every confirmation of the placement

## Found by

The simulation's seeds 21001055, 21001977, 21003761, 21004186 and 21008496, and the independent test of the storage fixes.

## Symptom

After a draining node restarted, its `pending_repair_count` stayed at 1, so the leader never confirmed the placement again. Nodes
that were down or replaced then counted against every proof of absence. With two down, the sweep kept copies without a record.

## Cause

A starting node asks its neighbours to compare their data with its own, and counts that request as a pending repair. It first
waited until it could hold replicas, which a draining node never can.

## Fix

A node sends the request as soon as it is up and votes. That also covers a draining node that finds a corrupt copy or a damaged table.

## Test

`the_placement_is_confirmed_after_a_drained_node_restarts` in `crates/replication/src/tests/records/absence.rs`.

## Cost

The restart of a draining node starts a comparison on its neighbours, as that of any other node does.
