# A resumed job trusted origins that had one replica

## Found by

The independent test of the core.

## Symptom

A coordinator failed while it wrote the origins of undemanded steps. After its successor had finished the job and a second node
was lost, `eval` did not find some steps.

## Cause

The successor skipped each origin that its lookup had found on one replica.

## Fix

An origin counts as written only if its step is paid, since a job settles only after its records are acknowledged.
A first fix repeated only the job's own origins, but another job may be cancelled before it completes its write.

## Test

`an_origin_that_no_payment_confirms_is_written_again` in `crates/scheduler/src/progress/tests/origins.rs`. The original script
passes too. A version of it on the simulated network passed without the fix, and was discarded.

## Cost

A job writes the origins of its undemanded steps even if an earlier job has.
