# A failed write stayed in an Icechunk session in memory

## Found by

The independent test of the bucket writes.

## Symptom

With Icechunk 2, the rollback of a failed write raised `object not found`, so a later commit could publish a part of the write.

## Cause

The rollback read the earlier metadata from a copy of the session, whose repository in memory is empty.

## Fix

It uses the metadata that the write has read.

## Test

`test_failed_write_keeps_a_deletion_in_a_session_in_memory` in `python/tests/test_icechunk.py`. It fails without the fix only on Icechunk 2.
