# After one node failure, an accepted job waited indefinitely for another tenant's job

## Found by

The independent test of the open leads, on 84dff27.

## Symptom

The job waited for memory for its graph on its new coordinator, while three nodes were idle.

## Cause

The log gives a job to the node with the fewest jobs, since it knows no sizes. That node never passed the job on.

## Fix

A coordinator that lacks the memory asks eight other nodes each second, and proposes `MoveJob` to the first that has it. A move counts as no failure, and the new coordinator adopts the workers.

## Cost

A new log command. The other node reserves nothing before the job arrives, so a job may have to move again.

## Test

`taken_over_job_moves_to_a_node_that_has_memory_for_its_graph` in `crates/node/tests/cluster/limits/memory.rs`.
