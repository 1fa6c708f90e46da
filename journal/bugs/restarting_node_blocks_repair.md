# A node in a crash loop stalled the repair of a replaced disk

## Found by

The independent test that checked clients' histories.

## Symptom

After 120 s the new disk had 19,387 of its 181,102 replicas.

## Cause

Every new view ended the pass over the objects, and the next one started from the first hash.

## Fix

If other nodes have only failed or returned, the pass takes a new router and continues. Each of those changes schedules its
own repair.

## Test

`a_replaced_disk_is_filled_while_another_node_is_in_a_crash_loop` in `crates/replication/src/tests/repair.rs`.

## Cost

While the node is down, the pass makes copies on its substitutes, which a handoff removes later.
