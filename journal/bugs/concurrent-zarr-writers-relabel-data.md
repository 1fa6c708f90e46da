# Concurrent writers relabeled or replaced each other's data

## Found by

The independent test of the clients.

## Symptom

Two writers of a new store both succeeded, and one was lost or got the years of the other.

## Cause

The checks of existence and labels ran before the lock, and were not repeated.

## Fix

Under the lock, the label check runs again, and new nodes must still be absent. Otherwise the write is repeated with the lock held. [The write check](../write-check.md#reading-the-staged-store) has the rejected option.

## Cost

Coordinates are read twice, and the later of two creations is written twice.

## Test

`test_overtaken_write_is_checked_again` in `python/tests/test_store_structure.py`.
