# An old copy of a record table's log went unnoticed

## Found by

The independent test of `52d16f94`, as a lead. A script on seven real nodes then confirmed it.

## Symptom

Two nodes were down, and a third restarted with old copies of `object_records.log` and `step_records.log`. Of 1,000 uploads, 33 were
`not_found`, and a second job paid again for 17 of 1,000 steps.

## Cause

Peers notice an old directory by the sync count in its control log, which was current. The old logs were intact in themselves, so the node
vouched for the absence of records that it had acknowledged.

## Fix

After each commit, the table writes its flush count and the log's length to its marker file, `created.NAME.table`. A log that is behind
its marker counts as data loss, so the node's misses prove nothing until repair has refilled it. The tables of packs do the same. The
control table and the segments' indexes already noticed an old log.

The marker is not synced, so after a power loss it can lag by the kernel's write-back delay. An old marker beside an equally old
table also goes unnoticed, unless the control log is old too.

## Test

`an_old_copy_of_the_log_counts_as_data_loss` in `crates/store/tests/table.rs`.
With the marker ignored, it failed: the table reported no loss.

## Cost

One `pwrite` of 24 bytes for each commit of these tables, and no sync. The marker, which store format 6 introduced, is no longer empty.
