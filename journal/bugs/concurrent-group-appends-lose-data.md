# Concurrent appends that named one group in two ways lost data

## Found by

The independent test of the clients.

## Symptom

Both calls returned, and one day was absent.

## Cause

The lock was named after the path that the caller passed.

## Fix

Every writer locks the store's root, which `split_store_path` finds. It also takes a record lock on the directory itself, which a writer
behind a bind mount sees too.

## Cost

The commits of separate groups take turns.

## Test

`test_group_and_its_path_share_a_lock` in `python/tests/test_store_structure.py`, and the test in `crates/client/src/commit/inode_lock.rs`.
