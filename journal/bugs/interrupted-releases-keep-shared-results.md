# Two interrupted releases kept their shared results

## Found by

The reproduction of K77.

## Symptom

The repeated releases succeeded and removed nothing.

## Cause

Each first pass kept the results for the other job, but removed its own description, from which a repetition lists them.

## Fix

A release keeps its descriptions until its second pass if another removal has ended since its first judgement.

## Cost

None.

## Test

`repeated_releases_remove_the_result_that_their_interrupted_attempts_kept_for_each_other` in `crates/node/tests/cluster/release.rs`.
