# A failed upload counted as a lost object, and blocked `ok-to-stop`

## Found by

Simulation seed 22012396 on cd632b0.

## Symptom

After one disk's replacement, `ok-to-stop` kept answering "some objects have no copy". Nothing was lost: the upload of that object had
never been acknowledged.

## Cause

A node stored three copies, was cut off, and wrote the record only to its own table. The sweep found copies without a record, and
abandoned and collected them. When the node returned, it handed off a record with a valid grant and no copy.

## Fix

A writer that finds an abandonment in the record raises the placement's generation above 0 once it has confirmed the copies. An
abandoned record of generation 0 without any copy is a failed write, and does not count as missing.

## Test

`an_abandoned_object_counts_as_missing_only_after_an_acknowledged_upload` in `crates/replication/src/tests/collection.rs`.

## Cost

The first upload after an abandonment writes its record twice. An upload that an earlier release repeated after an abandonment, or that
raced with one, is missing from `missing_object_count` if all three of its copies are lost. The report of lost disks is unchanged.

The same false alarm remains possible if the failed upload repeats the bytes of a deleted object, since a tombstone then permits the
collection. Deleting or uploading the object, or `acknowledge-loss`, ends it.
