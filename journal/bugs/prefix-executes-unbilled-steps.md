# A prefix executed steps that no job paid for

## Found by

The independent test of the clients.

## Symptom

`POST /v1/jobs/{job}/prefix` executed steps for up to 30 s without a job, a bill or a quota.

## Cause

A prefix ran before its outputs were known, and its job might never start.

## Fix

A prefix only compiles and distributes its procedures. Billing it was rejected: a job's price would depend on how long its client took to
read the file, and would include undemanded steps.

## Test

`prefix_executes_nothing_and_its_job_pays_for_every_execution` in `crates/node/tests/cluster/prefixes.rs`.

## Cost

The first step of a graph file of 64 MiB or more starts only once the file is read and planned: after about 4.6 s instead of 0.2 s in
[the earlier measurement](../next-night.md#starting-before-the-graph-is-read), in which the whole job's gain was within the noise.
