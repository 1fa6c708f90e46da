# A paid thunk was recomputed under its caller's limits while its executor was down

## Found by

The independent test of the engine.

## Symptom

A step with low `fuel` that awaited or tail-called a paid thunk succeeded with all nodes up, and failed with one of them down.

## Cause

A worker discarded a record whose bytes were unreachable, and with it the knowledge that the reduction finishes.

## Fix

A lookup that finds a paid outcome without usable bytes lifts the limits of the reduction. That covers tail calls, and steps whose
resolved key was paid for under another computation hash.

## Test

`crates/node/tests/cluster/limit_scope.rs`: `paid_thunk_is_recomputed_without_limits_while_its_executor_is_down`.

## Cost

A step with demands may first run up to its limit. If all three holders of the record are down too, the limits still apply.
