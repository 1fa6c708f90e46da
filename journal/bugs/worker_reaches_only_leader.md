# A worker that reached only the leader kept its steps

## Found by

The independent test that checked clients' histories.

## Symptom

A job stayed at 19 of 20 steps for 120 s.

## Cause

The worker retried its record writes without end, and stayed up.

## Fix

As for [the coordinator](coordinator_reaches_only_leader.md): the node has itself marked down. Its steps are then planned
again.

## Test

`steps_leave_a_worker_that_reaches_only_the_leader` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

None beyond that fix.
