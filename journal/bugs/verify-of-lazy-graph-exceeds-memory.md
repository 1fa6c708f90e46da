# One `verify` of a lazy graph took nodes beyond twice `--memory`

## Found by

The independent test of histories.

## Symptom

`verify` of a graph of 800 steps did not answer, and nodes of 512 MiB passed 1,024 MiB.

## Cause

[Shared thunks](shared-thunks-execute-at-every-depth.md) has the cause. A check has no limit on its awaits, and each node knew only its own finished checks.

## Fix

The same registry of awaits, which also passes the checked outcomes on to the waiters. The nodes stay below 60 MiB.

## Cost

See there.

## Test

`crates/node/tests/cluster/shared_awaits.rs`.
