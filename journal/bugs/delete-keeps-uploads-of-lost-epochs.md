# `delete` kept uploads after the log had lost their epochs

## Found by

The independent test of the operator's tools.

## Symptom

After a rollback that lost log entries, `delete` kept surviving uploads with "it was uploaded again during the deletion".

## Cause

Their grants had epochs that the older log had not reached. They looked like later uploads, and no tombstone could revoke them.

## Fix

A removal that finds a grant above the tenant's epoch, also after a read barrier, first commits empty removals until the tenant has
passed that epoch. It then takes that grant for an earlier one.

## Test

`uploads_from_epochs_that_the_log_has_lost_can_be_deleted` in `crates/node/tests/cluster/rollbacks.rs`.

## Cost

The first such removal takes two log entries for each lost epoch. If it fails after them, its retry reports `kept`, and the next
`delete` succeeds.
