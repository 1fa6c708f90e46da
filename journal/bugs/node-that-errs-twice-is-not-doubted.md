# A node that gave two wrong results for one step was not doubted

## Found by

The independent test of jobs.

## Symptom

The step was faulted, and 19 of 20 wrong results stayed `ok`.

## Cause

An arbitration ended without a result if the third execution contradicted both outcomes. A fault with three outcomes had none.

## Fix

A fourth node then executes the step. Each execution that contradicts the two that agree is tested, so two nodes can become
suspect. Without two that agree, all executors are doubted.

## Cost

One more execution for such a fault.

## Test

`two_wrong_outcomes_make_each_of_their_nodes_suspect` in `crates/node/tests/cluster/open_arbitrations.rs`.
