# One tenant's limits lowered another tenant's price

## Found by

The independent check of the fix of `price-depends-on-cluster-and-other-tenants`, which caused it.

## Symptom

A step handled the failure of a thunk with a failing input and an expensive one. After one tenant had run it with a budget or a low fuel
limit, another tenant's job cost 2 credits instead of 21,753.

## Cause

The failure overrides the abort of the expensive input, so the awaiting step has an outcome. Its recorded cost lacked that input, and
answered every tenant with higher limits.

## Fix

Such a cost is *partial*, and requires unbounded limits, as do the costs of the steps that used it. It answers only the job and tenant
that have computed it. Any other executes the step again, and a merge of records prefers its complete cost.

## Test

`aborted_input_of_a_failed_thunk_does_not_change_another_tenants_price` in `crates/node/tests/cluster/billing.rs`.

## Cost

Tenants whose limits abort such an input do not share the executions of the steps that await it.
