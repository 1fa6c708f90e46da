# `verify` did not say that only the executor has the memory

## Found by

A lead from reading the code, which a test then reproduced.

## Symptom

`verify` of a step that had run on the only large node failed with the memory of a small node, and advised to split the step.

## Cause

The worker that refuses the step writes the message, and does not know which nodes a check excludes.

## Fix

The coordinator names the executor, and says that a check needs a second such node. Repeating the step there would confirm nothing.

## Test

`crates/node/tests/cluster/check_placement.rs`: `verification_says_that_only_the_executor_has_the_memory`.

## Cost

None.
