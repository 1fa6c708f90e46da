# A tail call with a failed and an aborted argument aborted its job

## Found by

The independent test of jobs.

## Symptom

A procedure that handles the failure of such a caller failed on the other argument's `fuel`. The evaluator let it succeed.

## Cause

The demands of a tail call were the outputs of a nested run, and the abort of an output was always final.

## Fix

Such a run knows that its outputs are the arguments of one thunk, and follows the rules for the demands of an awaited thunk.

## Cost

After one or two aborted arguments, a tail call waits for the others.

## Test

`failed_argument_of_a_tail_call_overrides_an_aborted_one`.
