# A node's clock lagged by the duration of its start

## Found by

`promises_hold_with_flipped_and_truncated_bytes_on_disk` and `promises_hold_while_every_disk_is_replaced_by_the_runbook`, in one run of CI.

## Symptom

The recipient of a share with an expiry got `not_found` before that expiry: once in the first scenario, and seven times in the second.

## Cause

The node's clock is a reading of the wall clock plus a monotonic timer. The reading was taken with the options, and the timer started with the
services. Between them lie the sandbox's self-test, the recovery of the store, and the download of a backup. The clock lagged by that time until the next restart.

A share's expiry is set by one node's clock and enforced by every node's, and the checker allows 100 ms. Both scenarios restart nodes under load, when
a start takes longest. After a restore of several hours, receipts and monthly limits would have been wrong by as much.

The first guess was the limit on open files, which all scenarios shared. The run's output has no such error. Its histories were not kept,
so the link between this cause and those two failures is by reading.

## Fix

`WallClock` holds the reading together with its instant.

## Cost

None.

## Test

`clock_does_not_lag_by_the_duration_of_the_start` in `crates/hashfold/tests/restarts.rs`.
