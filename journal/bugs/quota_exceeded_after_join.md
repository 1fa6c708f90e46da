# A full quota admitted uploads after a node joined or a disk was replaced

## Found by

The independent test of recorded histories.

## Symptom

About 90 further uploads succeeded under a full quota.

## Cause

Each record was counted by its first holder alone, also if that had not received its records yet.

## Fix

The first stable holder counts a segment. If there is none, all nodes list their objects in it, and the caller counts each once.

## Test

`stored_bytes_stay_exact_while_new_disks_are_filled` in `crates/replication/src/tests/quotas.rs`.

## Cost

Until the placement is confirmed, a measurement moves about 12 bytes for each copy of a record in such a segment.
