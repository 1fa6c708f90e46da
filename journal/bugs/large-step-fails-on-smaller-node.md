# A step failed on a small node although another had the memory

## Found by

The developers' review of the tenants' isolation (KB32).

## Symptom

In a cluster with nodes of 1 and 2 GiB, the steps of 700 MB that were placed on the first failed.

## Cause

The worker aborted the step, and no node knew another's memory.

## Fix

The worker asks the leader, which surveys the workers at most once a second, and the coordinator assigns the step to the node that it
names. Trying every node in turn was rejected: a step that fits nowhere would fill the memory of 3,000 nodes first.

## Test

`a_step_that_exceeds_the_memory_of_one_node_runs_on_a_larger_one` in `crates/hashfold/tests/execution_guards/tenants.rs`.

## Cost

Two RPC methods. The first attempt's work is lost.
