# An output that failed through a suspect's step was not reviewed

## Found by

The independent tests, by reading.

## Symptom

`wait` kept reporting the failure instead of a determinism fault.

## Cause

A review executed only published steps, and a failure of an inner step is not published.

## Fix

The review of a failed job also evaluates the recorded failures on which its unpublished outputs depend.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `output_that_failed_through_the_step_of_a_suspect_is_faulted`.

## Cost

Once there is a suspect, each review of a failed job reads the records of those outputs' ancestors.
