# A repeated job ID ignored the options of the submission

## Found by

The independent test of the core.

## Symptom

A submission with `budget=1&execute_twice=true` joined an earlier job, and got an unchecked result at a price of 3,626.

## Cause

The node and the control log compared only the tenant and the description.

## Fix

The node compares the job's settings with the request, both for a known job and after its `Start` is applied. It answers 409 if the job
lacks `execute_twice`, has another budget, or expires earlier.

## Test

`repeated_job_id_with_options_that_the_job_lacks_is_a_conflict` in `crates/node/tests/cluster/quotas.rs`.

## Cost

None.
