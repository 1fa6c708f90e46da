# An execution on a wrong value that was never reported counted as paid

## Found by

The review of the manual, which named it as a limit of the bill.

## Symptom

A faulty node sent a wrong value and failed before it recorded that. The consumer's node recorded its execution and failed before it
reported. A later job of the tenant that applied the same procedure to exactly the wrong bytes got it free.

## Cause

A worker claims a step's resolved key under the statement of the step's block. Both steps ran again correctly, so the block was complete,
and its statement was settled with the stray claim.

## Fix

The coordinator notes each step that it sent to a worker without getting a report, which includes a straggler's copy. If such a step
descends from another, it withdraws the step's block, and claims the reported keys again under a new statement.

## Test

`block_is_withdrawn_if_an_unreported_execution_may_have_read_an_unreported_value` in `crates/scheduler/src/progress/tests/claims.rs`.
No script shows the bug on real nodes.

## Cost

After a worker's failure, or copies of two dependent steps, a job writes one more claim for each key of the affected blocks before it ends.
A job without either writes nothing more.
