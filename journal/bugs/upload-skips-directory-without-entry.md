# `upload` skipped a directory whose entry was unreadable

## Found by

Reading [the fix for `wait`](wait-misses-entry-with-tombstone.md) (K58).

## Symptom

The entry had been removed, was stored again, and then lost its record but not its last copy. The directory counted as stored.

## Cause

The confirmation of a directory succeeded if each entry had copies, even without a grant.

## Fix

It fails for an entry that the tenant cannot read, so the client sends the directory again.

## Cost

None.

## Test

`an_upload_does_not_skip_a_directory_whose_entry_has_a_tombstone_and_no_later_grant` in `crates/node/tests/cluster/publication.rs`.
