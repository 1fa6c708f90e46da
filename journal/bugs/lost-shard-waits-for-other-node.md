# A replaced disk got no shard while another holder was down

## Found by

The independent test of storage.

## Symptom

With sixteen nodes and one down, a new disk stayed empty. Four failures then lost blobs.

## Cause

A repair built either a full stripe or nothing.

## Fix

Without enough nodes, the builder gives an absent shard to each node that can take one. The record keeps its holders, because a partial
stripe could override a full one that another writer has just recorded. A reader finds the shard of a spare node by its survey.
This only adds shards, so the rule for drops is unchanged.

## Cost

None.

## Test

`lost_and_damaged_shards_are_rebuilt_although_too_few_nodes_are_up_for_a_full_stripe` in `crates/replication/src/tests/stripes/repair.rs`.
