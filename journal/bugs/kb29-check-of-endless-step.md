# The check of a step that never finishes ran without end (KB29)

## Found by

The design of reruns.

## Symptom

If faulty hardware gave an outcome to an endless step, its check was retried for ever.

## Cause

A step that has an outcome runs without limits.

## Fix

When such an execution reaches its timeout, its fuel is compared with the record's. More than twice as much is a
determinism fault, and the results of the recorded executor and compiler are doubted.

## Test

`crates/node/tests/cluster/fault_propagation.rs`: `check_that_outlasts_the_recorded_fuel_is_a_fault`.

## Cost

The check still runs for one timeout, by default an hour. An endless chain of short tail calls needed
[another fix](check-of-endless-tail-calls.md).
