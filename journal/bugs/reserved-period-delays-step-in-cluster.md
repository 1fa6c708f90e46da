# A step waited for a reserved period although another node was free

## Found by

The expected-failure test `endless-step-delays-other-tenant`, run with two nodes.

## Symptom

Beside another tenant's endless step of 500 MB, one-step jobs of 250 MB took up to 15.9 s within 100 s, and ever longer afterwards.

## Cause

A step that had started on a node waited there for the whole of another tenant's [reserved period](large-step-starves.md).

## Fix

A step within its tenant's share waits for 0.2 s, and then returns to its coordinator, which assigns it to another worker. It stays if
there is no other worker, if it has run for longer than the period will last, or if it has awaited or returned a thunk.
[Those cases are still open](../open-bugs/endless-step-delays-other-tenant.md).

## Test

`a_step_that_a_reserved_period_delays_runs_on_another_node` in `crates/hashfold/tests/execution_guards/tenants.rs`.

## Cost

The step starts again. While every worker has a reserved period, it does so every 0.2 s.
