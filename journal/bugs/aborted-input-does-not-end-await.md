# An aborted input did not end its await

## Found by

The independent check of the fix of `price-depends-on-cluster-and-other-tenants`, which caused it.

## Symptom

A step awaited a thunk with 1,000 endless inputs. Each ran to its fuel limit without a charge, where the first abort had ended the job.

## Cause

A failed input overrides an aborted one in either order, so a nested run evaluated every demand in case one failed.

## Fix

A failure overrides at most two aborts, and the third ends the run. Their number depends on the graph and its limits, and not on a race.
Ending at the first would also abort a thunk with one failed and one endless input, which has an outcome.

## Test

`third_aborted_input_ends_an_await_whether_or_not_another_input_fails` in `crates/node/tests/cluster/prices.rs`.

## Cost

An await with one or two aborted inputs lasts until its other inputs have finished. One with a failed input and three aborted ones is
aborted on a cluster, although the evaluator gives it an outcome.
