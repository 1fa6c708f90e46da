# A drain never ended if the other nodes could not hold a full stripe

## Found by

The independent tests of storage and of the operator's tools.

## Symptom

With seventeen nodes and one down or full, `cluster remove` of another never returned.

## Cause

The choice of the layout counted members by role, and the assignment of shards counted the usable ones. Between the two, nothing moved the shard.

## Fix

A stripe that cannot be completed and has a draining holder gets replicas. That holder drops its shard once three replicas are verified, which
`tests/drop_model/stripes.rs` already permits for any layout. A drain waits 60 s for a holder that is down, instead of 15 minutes.

## Cost

The replicas take space until a full stripe is possible again.

## Test

`a_drain_ends_although_the_other_nodes_cannot_hold_a_full_stripe` in `crates/replication/src/tests/stripes/repair.rs`.
