# After a failed attempt to publish, a job returned a directory whose file was removed

## Found by

The independent test of storage and retention.

## Symptom

A release removed a file of a running job's output. The job's first attempt to publish failed in an outage of the majority, and
the second returned the directory.

## Cause

The job kept one `RemovalGuard` for all attempts. The failed attempt advanced its epoch past the removal without examining it.

## Fix

The guard is immutable. Each attempt creates its own, and then checks the tombstones of everything that the results reach.

## Test

`a_removed_entry_is_stored_again_after_an_attempt_without_a_majority` in `crates/node/tests/cluster/publication.rs`.

## Cost

That of [returned-directory-lacks-entry](returned-directory-lacks-entry.md).
