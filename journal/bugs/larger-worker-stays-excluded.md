# A step did not return to the only worker with enough memory

## Found by

The independent tests, as a lead without a script.

## Symptom

A step that only one worker has the memory for was aborted, with the message that no node has enough. It was reproduced only in the
scheduler's tests.

## Cause

A timeout or any other returned attempt excluded that worker for the rest of the run. The smaller workers then refused the step nine
times in a row. They did so too during the 2 s for which a run avoids a worker after a failed call.

## Fix

A refusal that names an excluded worker ends that exclusion, unless the step is a check that the worker may not execute. Repeated
refusals are delayed, so that they take over 2.5 s in all.

## Test

`crates/scheduler/src/progress/tests/larger_workers.rs`.

## Cost

A step that no usable worker has the memory for is aborted about 3 s later.
