# A drained node that was removed while it was down counted as a lost disk

## Found by

Simulation seed 11, with a change that shifted its schedule.

## Symptom

With two other nodes down, deleted objects stayed `unavailable` and releases failed.

## Cause

A removed member counted as handed off only if it was up at its removal. Two silent nodes and that one prevented every proof of absence.

## Fix

The control log notes whether a member has set its drain mark itself, and only that decides.

## Test

`a_drained_node_that_is_removed_while_it_is_down_has_lost_nothing` in `crates/node/tests/cluster/absence.rs`.

## Cost

None.
