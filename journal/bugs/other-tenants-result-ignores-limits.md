# Another tenant's result answered a step that exceeded its own limits

## Found by

The independent test of the service and its tenants.

## Symptom

One tenant submitted a paid step again with `fuel` of 1,000, under another computation hash. A second tenant's equal graph
then succeeded, and paid for the step.

## Cause

The record stated the step's declared limits as sufficient, although its outcome was a paid hit that never ran within them. A
step that awaited or tail-called such a hit recorded the same.

## Fix

A worker notes when a step uses an answer that may exceed its limits, and passes that up through awaits and to the
coordinator. Such a step's records require unbounded limits, so they answer only tenants that have paid. A later execution
within lower limits replaces the figure.

## Test

`paid_hit_under_low_limits_does_not_answer_another_tenant` and
`caller_of_a_paid_or_less_limited_thunk_does_not_answer_another_tenant` in `crates/node/tests/cluster/limit_scope.rs`.

## Cost

Another tenant executes such a caller again, at the same price. Records of earlier releases keep their figure.
