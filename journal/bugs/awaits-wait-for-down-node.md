# An await waited for a node that was marked down

## Found by

The independent test of the registry of awaits.

## Symptom

A follower reached only one other follower. Jobs whose registry was that peer stalled for 25 s.

## Cause

The registry kept an entry for as long as its node answered. A node that is marked down can answer, but its evaluations cannot proceed.

## Fix

The registry removes the entries of a node that the view has down. A waiter also stops calling a registry that is marked down.

## Cost

If the node returns at once, a thunk may be evaluated twice.

## Test

`awaits_do_not_wait_for_a_node_that_is_marked_down` in `crates/node/tests/cluster/shared_awaits.rs`.
