# `transferred_bytes` revealed another tenant's computations

## Found by

The developers' review of the tenants' isolation (KB34).

## Symptom

A tenant that guessed another's graph saw almost no transferred bytes, against megabytes for a new graph of the same shape.

## Cause

The counter is physical. A memo hit moves nothing, and neither does an input that a worker has cached for another tenant.

## Fix

The coordinator counts transfers only for the first tenant, which can read the nodes' metrics anyway. Every other tenant's jobs
and timelines have 0, and the command line and the dashboard omit it. Jobs that ended earlier keep their values. No true count can
hide the sharing, and `null` would break the clients that read an integer.

Elapsed time remains. Hiding it would mean delaying every shared result for as long as its execution took, which removes the gain
of memoization, and queueing would still show through. A secret `salt` prevents the sharing.

## Test

`another_tenants_executions_show_in_no_counter_and_take_no_longer_than_the_job` in `crates/hashfold/tests/job_reports.rs`.

## Cost

Other tenants, and the operator who looks at their jobs, lose the counter.
