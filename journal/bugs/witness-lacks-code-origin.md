# A witness did not name the compiler of code that was evicted during its execution

## Found by

The independent tests, by reading.

## Symptom

Wrong shared code then made its healthy executor suspect, and its other results stayed `ok`.

## Cause

The origin was read from the caches after the execution.

## Fix

It is read before the execution, or else after it. If neither finds it, any later suspect doubts the outcome.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`:
`code_that_left_the_caches_during_its_execution_is_traced_to_its_compiler`.

## Cost

None.
