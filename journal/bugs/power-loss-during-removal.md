# A power loss during a removal lost data whose disks were intact

## Found by

The independent test of the operator's tools.

## Symptom

Three of eight nodes were being removed when all lost power. They started 25 s after the others, had been removed by then, and `remove`
reported success.

## Cause

The leader removed any leaving member that was silent for 15 s. The simulation excused such removals.

## Fix

A voter is removed only while the control log marks it as drained, which is checked when the entry is applied. The leader marks a member
that is down once repair is complete, the placement is confirmed without it, and no object is missing. Otherwise `remove` fails with the
reason after 30 s, and `acknowledge-loss` overrides.

## Test

The scenario `interrupted-removal` of the simulation, whose exception for undrained removals is gone;
`nodes_that_are_down_with_last_copies_leave_only_after_their_handoff` in `crates/hashfold/tests/membership.rs`; and
`three_dead_nodes_are_removed_only_once_the_loss_is_acknowledged` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

The removal of a node that is down waits for its repair. Log entries of format 4 and checkpoints of format 3 have the marks.
