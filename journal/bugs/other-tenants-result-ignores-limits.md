# Another tenant's result answered a step that exceeded its own limits

## Found by

The independent test of the service and its tenants.

## Symptom

One tenant submitted a paid step again with `fuel` of 1,000, under another computation hash. A second tenant's equal graph then
succeeded, and paid for the step.

## Cause

The record stated the step's declared limits as sufficient, although its outcome was a paid hit that never ran within them. A step that
awaited or tail-called such a hit recorded the same.

## Fix

A step that uses an answer beyond its limits records unbounded limits, and so do its callers. A consumer's record must also fit in the
limits of the graph's lazy steps.

A first attempt was reverted, because a job then missed its own unpaid records, and a recursion took exponential time. A job now leaves
a marker among the claims of such a record, which makes it a hit for that job under the same limits.

## Test

`crates/node/tests/cluster/limit_scope.rs`: the three tests with `does_not_answer_another_tenant`, and the two with
`finds_its_own_results`.

## Cost

Another tenant executes such a caller again, at the same price. A marker takes about 9 bytes. Records of earlier releases keep their
figure, and no record covers `await_depth`, `thunk_count` or `stack_bytes`.
