# `replay` stopped on a genuine bundle whose job had a low fuel limit

## Found by

The independent check of the fixes to faults and replays.

## Symptom

A job took a step that needs 2 x 10^10 fuel as a memo hit under a limit of 10^9. The replay of its bundle exited with 1.

## Cause

The fuel of a receipt bounds its replay, but came from the job's graph and not from the execution.

## Fix

A receipt states at least the fuel that the records of the step and its ancestors require. The error at a bound says
that the receipt is not refuted. Raising the least bound to the default limit was rejected: a false receipt with a low
limit would run for minutes.

## Test

`crates/hashfold/tests/auditing.rs`: `receipt_states_the_fuel_of_an_execution_that_its_job_took_from_another`.

## Cost

A receipt reads the record of every ancestor. A bundle above 3.2 x 10^13 fuel or 4 million thunks needs `--unlimited`.
Bundles from earlier releases needed [another fix](earlier-bundle-exceeds-replay-fuel.md).
