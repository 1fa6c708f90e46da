# A submission revealed whether another tenant stored a blob

## Found by

The independent test of the HTTP service.

## Symptom

A job that named a guessed blob beneath a memoized step was accepted at once if any tenant had uploaded it, and otherwise stayed
pending.

## Cause

The blob was never authorized, and acceptance locates objects for any tenant. See
[unstored-input-of-memoized-step](unstored-input-of-memoized-step.md).

## Fix

The submission is refused with `unknown_objects`, whatever other tenants store. Acceptance still locates without a tenant, because
another tenant may have written a lost record again.

## Test

`an_unstored_input_of_a_published_step_is_refused_whatever_other_tenants_store` in `crates/node/tests/cluster/job_inputs.rs`.

## Cost

One read of a record for each input of a memoized step.
