# `cluster remove` discarded drained nodes that had taken uploads since

## Found by

The independent test of the operator's tools.

## Symptom

Drained nodes took uploads because the others were full, and were then removed at once with the only copies.

## Cause

The mark `is_drained` was never cleared, although writes still use a draining node if no other is left.

## Fix

A draining node commits `ClearDrained` before its first write after a mark or a restart. That starts a new generation, which voids a
delayed mark, and is rejected once the removal has begun. A return or a new disk also clears the mark, and the marks of earlier releases do
not count. Refusing those writes instead would stop jobs while a majority is up.

## Test

The scenario `writes-after-drain` of the simulation, `drained_nodes_hand_off_later_uploads_before_they_leave` in
`crates/hashfold/tests/membership.rs`, and `clearing_a_drain_mark_also_voids_a_delayed_one` in `crates/control/tests/cluster/membership.rs`.

## Cost

A draining node's first write waits for one commit, and is refused without a majority.
