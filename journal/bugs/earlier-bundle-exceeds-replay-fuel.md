# `replay` stopped on a genuine bundle of an earlier release

## Found by

The independent check of the fixes to faults and replays.

## Symptom

An earlier release's receipt states the limit of a job that took its result as a memo hit. With 10^9 stated for a step that
needs 2 x 10^10 fuel, `replay` exited with 1, although that release had replayed the bundle.

## Cause

[The bound on replays](replay-of-untrusted-bundle-never-ends.md) was the receipt's fuel, between 10^10 and 3.2 x 10^13.

## Fix

Fuel always rises to 3.2 x 10^13. The lower bound protected nothing, since the author of a false receipt chooses its limit.

## Test

`crates/audit/tests/bundles.rs`: `receipt_that_states_too_little_fuel_for_a_long_step_is_replayed`. The test of the endless step
now passes its ceiling of 10^10 as a parameter.

## Cost

A false receipt with a low limit for an endless step now takes hours instead of seconds, as one with a high limit did before.
