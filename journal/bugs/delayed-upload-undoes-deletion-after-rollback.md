# After an unnoticed rollback, a delayed upload undid a later deletion

## Found by

The independent test of the operator's tools.

## Symptom

The upload's epoch was from lost entries. Its delayed attempt got status 200, and the deleted blob was readable again.

## Cause

Only deletions resolved the generation of an epoch. The lost epoch exceeded the later tombstone.

## Fix

Uploads resolve it too, and an unknown generation precedes every removal. A deletion without an epoch, and a release, now also enter the generation first.

## Cost

An upload whose epoch is over 32 generations old gets status 409 if its object was ever removed.

## Test

`a_delayed_upload_with_a_token_of_lost_entries_undoes_no_later_deletion` in `crates/node/tests/cluster/rollbacks.rs`.
