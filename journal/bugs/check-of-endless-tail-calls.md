# The check of an endless chain of tail calls never ended (KB29)

## Found by

It was left by [the fix for an endless step](kb29-check-of-endless-step.md).

## Symptom

If faulty hardware gave an outcome to a step whose tail calls never end, `verify` never returned.

## Cause

A step that has an outcome runs without the limit on thunks. The fuel of each short reduction showed nothing.

## Fix

A chain without limits is compared with its records whenever its length has doubled, and before it continues on another node. If a
reduction was recorded with an outcome or another thunk, the limit on thunks applies again, and reaching it is a determinism fault.
The difference is not reported at once, since a chain that still ends lets the arbitration name the faulty node. A chain whose records
are all lost has nothing to be compared with.

## Test

`crates/node/tests/cluster/fault_propagation.rs`: `check_whose_tail_calls_leave_the_recorded_chain_and_never_end_is_a_fault`.

## Cost

A check or recomputation of a long chain reads up to six records for each tail call.
