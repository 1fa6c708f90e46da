# A step that a heavier job had preempted stayed on that node, while all other nodes were idle

## Found by

The independent test of weights and priorities, on 02806574.

## Symptom

Beside one long step of a tenant with weight 100, a step of one second was unfinished after 30 s. Four of five nodes were idle.

## Cause

A preempted step keeps a continuation, which holds its history of preemptions. The queue handed over no step with a continuation, although this one had no progress.

## Fix

A preempted step without tail calls or awaited values stays movable.

## Cost

The receiver starts with an empty history. A step moves at most 15 times under one assignment, so its protected time still grows until it finishes.

## Test

`step_that_a_heavier_tenant_has_preempted_moves_to_an_idle_node` in `crates/node/tests/cluster/weights.rs`.
