# A job started with an input that the tenant never stored

## Found by

The independent test of storage and retention.

## Symptom

A graph named the bytes of an earlier `text` line by their hash, without an upload. `run` succeeded, `submit` stayed pending, and
after the first job's release the second could not be verified or run again.

## Cause

The objects of steps beneath a published output were not located, on the assumption that an earlier job had stored them. A literal
gives the same computation hashes, and has no record.

## Fix

A submission locates every stored object of its graph for the tenant. It skips only the blobs that its base has located, which
exclude literals, and checks their tombstones. Evaluations and resumed jobs do not repeat this, since a record may have been lost
after their job was admitted.

## Test

`an_unstored_input_of_a_published_step_is_refused_whatever_other_tenants_store` in `crates/node/tests/cluster/job_inputs.rs`.

## Cost

A whole submission reads one record for each input, also when every step is memoized. It is unavailable while one of those records
is.
