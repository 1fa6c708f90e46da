# Shared lazy steps executed about 100 times

## Found by

The independent test of histories.

## Symptom

A graph of 160 steps took up to 31,000 executions, and one of 800 failed for lack of memory.

## Cause

[Shared thunks](shared-thunks-execute-at-every-depth.md) has the cause.

## Fix

The same registry of awaits. The 800 steps take 2,021 executions and 98 MiB.

## Cost

See there.

## Test

`crates/node/tests/cluster/shared_awaits.rs`.
