# A graph that named an unstored object was admitted

## Found by

The independent test of the HTTP service.

## Symptom

The submission got status 200 instead of 422, stayed pending for 120 s, and could not be audited.

## Cause

The objects of memoized steps were not located. See [unstored-input-of-memoized-step](unstored-input-of-memoized-step.md).

## Fix

A submission locates every stored object of its graph for the tenant.

## Test

`an_unstored_input_of_a_published_step_is_refused_whatever_other_tenants_store` in `crates/node/tests/cluster/job_inputs.rs`.

## Cost

One read of a record for each input of a memoized step.
