# A new coordinator trusted an origin that had one replica

## Found by

The independent test of the core.

## Symptom

After a failover and the loss of one more node, `eval` and `sources` answered `not_found` for steps of an unreleased job
that no output demanded.

## Cause

The first coordinator stopped while it wrote their origins. Its successor found them on one replica, and took them as
written.

## Fix

A run writes again each origin that names its own job. Another job's origin is still trusted, since that job's last
coordinator writes it whole.

## Test

`crates/scheduler/src/progress/tests/origins.rs`: `origin_that_an_earlier_coordinator_wrote_is_written_again`.

## Cost

After a failover, a job writes the origins of its recorded steps again.
