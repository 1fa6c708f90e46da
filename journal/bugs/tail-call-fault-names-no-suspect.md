# A fault in a tail-called thunk named no suspect

## Found by

The independent test of the engine's fixes.

## Symptom

38 of a faulty node's 39 wrong results stayed `ok` after `verify` had faulted one.

## Cause

A run arbitrated only the faults of its steps' own keys, and no run has a tail-called key as a step.

## Fix

A step whose resolved key is related to a fault is executed on a third node too. The last reduction of a chain has a
witness of its own, which names its code and whether it awaited anything. If a reduction returned two different thunks,
both nodes repeat the step, and both are doubted unless exactly one is wrong again.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `fault_in_a_chain_of_tail_calls_has_its_node_reviewed`.

## Cost

One more execution of the step for such a fault.
