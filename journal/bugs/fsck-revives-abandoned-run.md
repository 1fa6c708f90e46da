# `fsck` revived an abandoned run of a table

## Found by

The independent test of the operator's tools.

## Symptom

A node replaced its control table after an inode was damaged. Once `e2fsck` had repaired that inode, the old run displaced newer
ones, and the node answered `not_found` for published results.

## Cause

That a name was abandoned was known only in memory, unless a file of the same name replaced it.

## Fix

An empty marker file records it before the removal returns. A start deletes the abandoned files that it can.

## Test

`an_abandoned_file_stays_absent_once_its_inode_is_repaired` in `crates/store/src/disk/real.rs`.

## Cost

One empty file for each damaged inode.
