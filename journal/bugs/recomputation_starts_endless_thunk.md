# Recomputing a step started a thunk that never ends (KB29)

## Found by

The independent test of the engine.

## Symptom

`eval` never finished for a step that had awaited a thunk with a failed and an endless argument.

## Cause

A nested run that needs bytes loaded no records, so it missed the failure. A finished nested run also left its remaining
steps running for as long as its values were held.

## Fix

Such a run uses recorded failures, which have no bytes. A nested run that finishes with assigned steps tells its workers
to stop them.

## Test

`crates/node/tests/cluster/check_placement.rs`: `recomputation_does_not_start_the_other_arguments_of_a_failed_thunk` and
`endless_arguments_of_a_failed_thunk_are_stopped`.

## Cost

One more lookup for each await of a recomputation.
