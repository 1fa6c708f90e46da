# `cluster remove` could leave a majority of drained members

## Found by

The independent test of the operator's tools.

## Symptom

Four of eight nodes were drained, and an active one was removed. An accepted job then hung when the other three failed.

## Cause

A removal checked only that three holders remained.

## Fix

It is rejected if the drained members that stay would be a majority of five or more.

## Test

`a_removal_that_would_leave_a_drained_majority_is_rejected` in `crates/control/tests/cluster/membership.rs`.

## Cost

A drained node must be removed first.
