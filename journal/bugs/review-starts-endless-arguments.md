# A review started the endless arguments of a failed thunk

## Symptom

A step had awaited a thunk with a failing argument and others that exceed their fuel. If those took every slot of its review first, the
review waited for their execution timeout.

## Cause

A review has no limits, and a doubted failure is no memo hit, so it started all arguments.

## Fix

A nested run of a check first repeats the arguments that have a recorded failure. If that record is lost, the others still start, and
are stopped once the failure is known.

## Test

`review_does_not_start_the_other_arguments_of_a_failed_thunk` in `crates/node/tests/cluster/check_placement.rs`.
`endless_arguments_of_a_failed_thunk_are_stopped` needs such arguments to start, so its failure now has no record.
