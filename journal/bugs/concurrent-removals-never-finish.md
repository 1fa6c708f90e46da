# Three concurrent removals from five nodes never finished

## Found by

The independent test of the core's remaining leads.

## Symptom

All three commands waited for good, and no command cancels a drain.

## Cause

A drain needed only one other active voter, but a handoff needs three while the cluster has five members.

## Fix

`drain` and `remove` are rejected in a cluster of five or more if fewer than three members would remain that are not draining.

## Test

`a_drain_that_would_leave_two_holders_is_rejected` in `crates/control/tests/cluster/membership.rs`.

## Cost

To shrink a cluster below three nodes, the operator must let earlier removals finish first.
