# A cancelled step kept filling the disk

## Found by

The independent test of results, before a release.

## Symptom

A job was cancelled 14 MiB into an `ftruncate` of 2,500 MiB. The step kept its slot and wrote all the rest. With a higher `output_bytes`, it would have
filled the disk and evicted the cache. A preemption waited as long.

## Cause

Only instrumented code saw a cancellation. The node's memory had bounded the work of one host call until files were spilled.

## Fix

`spill_if_due` checks for a cancellation before each spill.

## Test

`a_cancellation_stops_a_large_truncation` in `crates/sandbox/tests/spilling.rs`.
