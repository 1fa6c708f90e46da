# A table whose log was truncated under a running node refused writes

## Found by

A review of the store's assumptions.

## Symptom

Every flush failed until a restart, and so did writes once the memory table was full.

## Cause

A flush copied the later records from the log's file. If a write had followed the truncation, it copied zeros instead.

## Fix

A rewrite verifies the records that it keeps. If they are damaged, the flush writes the new log from the memory table.

## Test

`a_table_whose_log_is_truncated_keeps_its_updates_and_takes_more` in `crates/store/tests/running_damage.rs`.

## Cost

A flush computes the checksums of the records that it keeps.
