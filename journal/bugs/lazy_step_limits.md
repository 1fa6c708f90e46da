# A step that was bound through `thunks` ran under its consumer's limits

## Found by

The independent test of the engine.

## Symptom

A lazy step with `memory_bytes` of 3 GiB failed at its consumer's 2 GiB, and one with low `fuel` succeeded beyond it.

## Cause

The coordinator cached only the encoding of a lazy step, which has no limits. Awaits and tail calls used those of the waiting
step.

## Fix

If a graph's limits vary, the coordinator also caches a table with the limits of its lazy steps and their ancestors, and the
run's context names it. A nested run and a tail call take their limits from it.

## Test

`lazy_step_and_its_ancestors_run_under_their_own_limits` in `crates/node/tests/cluster/limit_scope.rs`.

## Cost

In such a graph, each await reads the table, which has 56 bytes for each lazy step. A graph that relied on its consumer's
higher limits must set them on the lazy step. A consumer's record does not cover its lazy steps' limits, so another tenant's
result can still answer a consumer whose lazy step has lower limits than itself.
