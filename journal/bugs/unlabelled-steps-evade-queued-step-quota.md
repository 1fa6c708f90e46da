# Steps without a label evaded `queued_step_count`

## Found by

The independent test of the clients.

## Symptom

Five binary graphs of 80 steps were accepted under a quota of 100.

## Cause

A started job counted by its labels, and only its submission by its steps.

## Fix

The job's options keep the count that admitted it.

## Test

`steps_without_a_label_count_as_queued` in `crates/node/tests/cluster/quotas.rs`.

## Cost

None.
