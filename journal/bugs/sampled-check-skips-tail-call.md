# A sampled check skipped a tail call that read over 1 MiB

## Found by

The independent test of jobs.

## Symptom

At a check rate of 1, the wrong result of such a tail call stayed `ok`.

## Cause

The check passed the reduction to a nested run near its input, which took the outcome under test as a memo hit.

## Fix

A check executes its tail calls itself, unless its nested runs execute twice.

## Cost

The checking node fetches the tail call's inputs.

## Test

`tail_call_with_a_large_remote_input_is_sampled` in `crates/node/tests/cluster/sampled_checks.rs`.
