# A new step that resolved to the key of a faulted waiter was `ok` (KB71)

## Found by

A test of the race between a fault and a new parent, which was only argued.

## Symptom

A step with a new computation hash took a memo hit on a key that had awaited a faulted thunk, and was published.

## Cause

The argument assumes that every step looks for faults after it has recorded its edge. Only steps with tail calls did.
The key has one outcome, so its record shows no conflict.

## Fix

Every step does so once the cluster has a fault.

## Test

`crates/node/tests/cluster/fault_propagation.rs`: `new_step_that_hits_the_key_of_a_faulted_waiter_is_faulted`
shows the bug. `parent_that_is_recorded_before_during_or_after_a_fault_is_faulted` runs the race itself at 41 delays. It passed
before the fix too, since its steps execute and reach the faulted thunk.

## Cost

One lookup in memory for each step, in a cluster with faults.
