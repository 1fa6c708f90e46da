# A job never finished if its coordinator reached only the leader

## Found by

The independent test that checked clients' histories.

## Symptom

After 120 s the job had finished no step, and every member was up.

## Cause

Only the link to the leader decided whether a node was up, and jobs leave only a node that is down.

## Fix

Each node watches up to eight peers. If most of those that are up stay unreachable for 10 s, or if it cannot reach three
replicas, it reports itself as cut off, and the leader marks it down. That moves every role at once.

A timer on each failing loop, with a command that moves the job, was rejected. It would leave the accountant and the
maintainer, and full disks or overload would move every job back and forth. The leader
[keeps a majority up](majority-marks-itself-down.md).

## Test

`job_leaves_a_coordinator_that_reaches_only_the_leader` and the other tests in
`crates/node/tests/cluster/partial_partitions.rs`, and the simulation's scenario `reaches-only-leader`.

## Cost

Each node exchanges a ping of 10 kB every 5 s. Jobs wait for 10 to 20 s before they move.
