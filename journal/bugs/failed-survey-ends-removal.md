# A failed survey ended `cluster remove`

## Found by

Reading (K72).

## Symptom

The command failed, although the removal continued.

## Cause

It passed on the error of a request that only describes the progress.

## Fix

It continues to wait.

The other half of that lead is no bug. With two of five nodes drained, the removal of a third is refused, because three must remain, and the error says to add a node first.

## Cost

None.

## Test

`a_failed_survey_does_not_end_the_wait` in `crates/hashfold/src/cluster_command/removal.rs`.
