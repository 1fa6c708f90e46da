# Concurrent writers reverted each other's Zarr metadata

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

A group was missing from the consolidated metadata, and a write of whole arrays undid an append.

## Cause

A commit published metadata that it had derived from an earlier state. A whole array's directory was exchanged, with its earlier
shape.

## Fix

Under the store's lock, each staged document is merged with the changes since its first read, and the metadata is consolidated
again. Two changes of one shape are an error. The lock also covers a region write's change of `hashfold_computation`.

## Test

`python/tests/test_killed_writes.py`: `test_concurrent_groups_are_both_consolidated` and
`test_write_of_whole_arrays_keeps_a_concurrent_append`.

## Cost

Each staged document is read once more. Zarr has no lock or conditional write, so a bucket's writer on
another machine can still write between that read and the commit. A local commit [detects that](commit-loses-concurrent-change.md).
