# A step was handed over more often than its binding can count

## Found by

Simulation seed 22013470 on cd632b0.

## Symptom

A debug assertion failed in `Binding::advance_by_handover`. In a release build, the step would have got the binding of its next
assignment, which workers would then have ignored as a repetition.

## Cause

A step that is handed to a worker which already executes it only raises the binding there. That worker kept the step movable, even if
the new binding allowed no further handover.

## Fix

The worker marks such a step as immovable, and withdraws any offer of a copy.

## Test

`executing_step_is_not_copied_after_it_returns_with_its_last_handover` in `crates/scheduler/src/queue/tests.rs`.

## Cost

None.
