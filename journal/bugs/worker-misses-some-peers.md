# A job hung if the worker of a check could not reach a minority of its peers

## Found by

The simulation's scenario `misses-some-peers`, in seed 520 on b44077c.

## Symptom

One node missed some followers, but reached a majority and so stayed up. It reported the same input as missing once a second, without end.

## Cause

After repeated misses, a step excludes its node. A pending check did not, and kept that node as its preferred worker.

## Fix

Such a check moves to the next worker that may run it. [A coordinator that misses three peers](coordinator-misses-three-holders.md)
was fixed later.

## Test

`checks_leave_a_worker_that_cannot_reach_their_inputs` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

The check's next worker fetches its other inputs again.
