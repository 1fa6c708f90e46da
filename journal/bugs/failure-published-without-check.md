# With `--execute-twice` and a budget, a failure was published unchecked

## Found by

The independent tests, by reading.

## Symptom

A job that its budget stopped returned and published a failure that only one node had executed.

## Cause

Checks begin when all outputs are complete, and only values waited for theirs.

## Fix

An unchecked failure, and each output that depends on it, gets the budget's message and is not published.

## Test

`crates/node/tests/cluster/fault_propagation.rs`: `failure_is_withheld_if_a_budget_stops_its_job_before_the_checks`.

## Cost

None.
