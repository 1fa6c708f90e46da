# The jobs of a cut-off coordinator that stayed up waited

## Found by

The independent test of the core, as the rest of [another bug](cut-off-node-keeps-jobs.md).

## Symptom

With two of five nodes down and the link between the two followers cut, the jobs of a follower waited until a link or a node returned.

## Cause

A follower that reaches only the leader stays up while a majority or three replicas need it. It could not write three replicas of a
record. It could not complete a read barrier either, since a node of a cluster with up to eight voters only polled a majority.

## Fix

[The leader relays its calls](job-hangs-between-two-pairs.md). After 20 s without a successful poll, a barrier also asks the leader, as
it does in larger clusters.

## Test

`job_finishes_on_a_cut_off_coordinator_that_a_majority_needs` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

The jobs pause for up to about 35 s. Packs are written only over direct links, so a job that was not accepted before
the cut finishes without becoming accepted.
