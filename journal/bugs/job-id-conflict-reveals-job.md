# A submission with another tenant's job ID showed that the job existed

## Found by

The independent test of the clients.

## Symptom

The submission got status 409, where an unused ID gets 200.

## Cause

Job IDs are the keys of the control log's jobs, payments, origins and roots, which all tenants share.

## Fix

If another job has the ID, the gateway stores the job under one that is derived from that job's submission, and records the requested ID
in its options (`crates/gateway/src/job_ids.rs`). Every route resolves and shows requested IDs, except to the operator. A submission that
loses a race for an ID repeats under the next derived one.

## Test

`crates/hashfold/tests/job_ids.rs`.

## Cost

Job settings have format version 4. A refused submission waits for one read barrier. An operator who uses the ID of a colliding job, as
its tenant reports it, reaches the earlier job; the status names that job's tenant, and a search of the right tenant finds the other.
