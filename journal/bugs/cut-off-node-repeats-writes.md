# A node that received nothing repeated its writes without end

## Found by

The simulation, and then the independent test of the core.

## Symptom

The node kept writing a job's records and results, long after the job was cancelled.

## Cause

Both loops retried every 100 ms, and the node could not learn that the job had ended.

## Fix

A node without a lease repeats neither write until it has one. Record writes also back off to 5 s. The simulation no longer
destroys such nodes before it checks that deleted objects are gone.

## Test

`node_that_receives_nothing_stops_repeating_its_writes` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

After a long outage, a record write can wait for up to 5 s more.
