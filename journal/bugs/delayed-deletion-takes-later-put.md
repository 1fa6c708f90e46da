# A delayed deletion with `?epoch=` deleted a later `put`

## Found by

The independent test of storage and retention.

## Symptom

A deletion was answered `kept`. After the file was put again, a delayed copy of the request deleted it.

## Cause

A deletion spares only grants of a later epoch. An attempt that kept everything started no epoch, `put` left the old epoch on the
objects that it skipped, and a node whose log was behind granted new uploads in an old epoch.

## Fix

Every deletion ends in a later epoch than its own. An upload reads its epoch after a read barrier. The query for missing objects
raises the blobs that it finds to that epoch, and gives trees a new root. Reporting older trees as missing was rejected, because a
full quota would refuse their upload.

## Test

The three tests in `crates/node/tests/cluster/delayed_deletion.rs`.

## Cost

An upload takes one more read barrier, and a deletion that removes nothing takes two log entries. After a removal, the first `put`
of a stored object writes its record again.
