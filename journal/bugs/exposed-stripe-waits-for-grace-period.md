# A job waited 30 s for a stripe that its home could have saved

## Found by

The nightly graph on 499 machines.

## Symptom

With 19 nodes down, the last steps of a job reported a lost input 21 times in 33 s, until a node returned.

## Cause

Five holders of one stripe were down. Its home had a cached copy for another 20 s, but nothing checked the stripe within the grace period of 60 s. Then the home failed too.

## Fix

The first live holder checks a stripe as soon as three holders are down. After 10 s it rebuilds their shards, or stores replicas from its cached copy.
That applies only while at most 1/16 of the members are down, so that the restart of a large part of the cluster moves no data.
A stripe that loses its home and four more holders within those 10 s still waits for one of them, unless a pack has it.

## Cost

With 4% of the nodes down, 2% of the stripes get three new shards, some of which would not have been needed.

## Test

`an_exposed_stripe_is_repaired_before_its_home_fails` in `crates/replication/src/tests/stripes/churn.rs`.
