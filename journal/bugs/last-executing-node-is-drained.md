# `drain` and `remove` accepted the last node that could execute

## Found by

The independent test of the operator's tools.

## Symptom

With one node that had slots, its drain left an accepted job waiting. `ok-to-stop` also said yes while that node was down.

## Cause

The checks counted members whatever their slots, and only those that were up.

## Fix

While a job is unfinished, the control log rejects the drain of the last member that can execute. `ok-to-stop` also counts members
that are down.

## Test

The test of the only executor in `crates/node/tests/cluster/maintenance.rs`.

## Cost

None.
