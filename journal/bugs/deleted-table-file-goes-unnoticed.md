# A table's deleted file counted as intact until the next start

## Found by

An independent test, by reading. A script on three real nodes then confirmed it.

## Symptom

After the runs of the step records and the idle logs of the object records were deleted, `ok-to-stop` said yes. After a restart, the
step records were lost, and 50 of 50 uploads were `not_found`.

## Cause

Reads used open descriptors. Only a commit checked that its log had a name, and nothing checked a run.

## Fix

Each table checks the link counts of its files once a second. It merges a deleted run into a new one, and copies a deleted log.

## Test

`an_idle_table_rewrites_each_file_that_is_deleted` in `crates/store/tests/running_damage.rs`.

## Cost

One `fstat` a second for each file of a table. On a disk without room for the merge, a deleted run stays deleted, and the node logs that.
