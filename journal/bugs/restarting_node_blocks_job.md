# A node in a crash loop kept a job with many outputs from finishing

## Found by

The independent test that checked clients' histories.

## Symptom

All 800,000 steps finished, but after 84 crashes of one node the job still waited for three replicas of its results.

## Cause

Every failure of any node made the coordinator confirm all outputs again, and a pass took longer than the node's cycle.

## Fix

Only a disk's first failure in a run repeats the confirmation. Later ones do so if three such disks are down together, or if
one is replaced. After an ignored failure, the next job does not inherit the outputs' durability.

From the fourth confirmation on, first failures are treated in the same way, since different nodes of a large cluster may fail
in turn.

## Test

`job_finishes_although_a_node_crashes_during_each_confirmation_of_its_outputs` in `crates/node/tests/cluster/crash_loops.rs`,
and the simulation's scenario `crash-loop`.

## Cost

An output may be returned while up to two of its three disks are down again. Three nodes that keep crashing together still
repeat the pass.
