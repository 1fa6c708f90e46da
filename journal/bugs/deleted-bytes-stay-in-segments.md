# The replicas of a deleted small object stayed on three disks

## Found by

The independent test of storage and retention.

## Symptom

The bytes of a deleted object of up to 1 MiB stayed in its segment for as long as half of that was live.

## Cause

A removal only deleted the index entry.

## Fix

Maintenance syncs the index, and then overwrites the dead records' bytes with zeros. The index holds each segment's dead bytes at its
last erasure, so a start finds the erasures that a crash interrupted, and the removals of earlier releases. Nothing is erased on the
evidence of a damaged index. A nearly full disk also [compacts sooner](full-node-does-not-free-space.md).

## Test

`crates/store/tests/erasure.rs`, with a crash at every step of an erasure.

## Cost

Each removed byte is written once more, with a sync for each segment. The index has a new kind of value. A record's header, with the
hash and the size, stays until compaction.
