# A job never finished if an assignment exceeded 1 GiB

## Found by

The independent test of the service and its tenants.

## Symptom

One step with 70,000 inputs that were all one literal of 16 KiB stayed `running` for ever.

## Cause

An assignment was limited only by its step count, and inlined the literal for each input. The coordinator took the
transport's refusal for an unreachable worker.

## Fix

An assignment inlines at most 16 MiB of literals, and the worker fetches the rest. Steps that would add more than 64 MiB to
the first one wait for the next assignment. A step that alone exceeds 1,000 MiB is aborted with a message that names the
limit.

## Test

`step_whose_literals_would_exceed_a_message_finishes` in `crates/node/tests/cluster/limits/sizes.rs`, and the tests in
`crates/scheduler/src/progress/tests/sizes.rs`.

## Cost

The coordinator sums the lengths of each operation's strings when it assigns it.
