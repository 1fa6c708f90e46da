# Accepted jobs hung on cut-off workers that stayed up

## Found by

The independent test of the core.

## Symptom

Two of five nodes were down, and the link between the followers failed. Or all five ran, and the followers reached only the leader.
Three jobs of 13 steps, which the leader coordinated, were unfinished after 90 s.

## Cause

The leader [keeps cut-off members up](majority-marks-itself-down.md) while it needs their replicas. They still took steps, but reached
too few replicas to write the records.

## Fix

A node that knows that it is cut off refuses assignments, asks no peer for steps, and drops its runs.
[A cut-off coordinator](cut-off-coordinator-keeps-jobs.md) was fixed later.

## Test

`steps_leave_cut_off_workers_that_stay_up` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

The intermediates of such a node may be computed again. If only one worker is not cut off, checks wait for a second one.
