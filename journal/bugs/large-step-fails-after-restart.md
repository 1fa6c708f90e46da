# A large step failed while the only larger node restarted

## Found by

The independent test of the fixes of bills and uploads.

## Symptom

The step was aborted if that node was down, and for 5 s after its return.

## Cause

[The survey of the workers' memory](large-step-fails-on-smaller-node.md) took a silent node as too small.

## Fix

The step waits for up to a minute for silent workers, and a survey lasts for 1 s. It cannot wait longer, since a job must end with
any majority.

## Test

`a_large_step_waits_for_a_node_that_restarts` in `crates/hashfold/tests/execution_guards/tenants.rs`.

## Cost

While a node is down, a step that fits nowhere fails a minute later.
