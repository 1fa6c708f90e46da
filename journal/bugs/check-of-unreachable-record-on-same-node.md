# A check ran on the step's own executor if its record was unreachable

## Found by

The independent tests, by reading.

## Symptom

With three nodes down, `verify` could confirm a step, or one of its tail calls, on the node that had executed it.

## Cause

Only the record names the executor, and a missing record excluded no node.

## Fix

Without a known executor, two nodes check the step. A tail call is checked in place only if a record shows another
executor.

## Test

`crates/node/tests/cluster/check_placement.rs`: `step_whose_record_is_unreachable_is_still_executed_on_two_nodes`.

## Cost

One more execution for such a step.
