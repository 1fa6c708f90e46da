# A log's damaged inode stopped every start, and `RLIMIT_FSIZE` killed the node

## Found by

A review of the store's assumptions. The independent test of the core's leads reproduced it.

## Symptom

A node exited at every start if the inode of a log or of `identity.json` was damaged. A write beyond `RLIMIT_FSIZE` killed it with
`SIGXFSZ`.

## Cause

`Log::open` returned the error of `open_file`. Replacing the file is not enough, because ext4 can neither remove nor reuse such a name.
Only the test fixture ignored the signal.

## Fix

The log is replaced by one that reports data loss. `RealDisk` abandons a name whose inode is damaged, and calls the replacement
`NAME~1`. The node skips the check of a damaged `identity.json` with a warning, and handles `SIGXFSZ`.

A table whose log is truncated while the node runs may still refuse writes until a restart.

## Test

`a_log_whose_inode_is_damaged_is_replaced_and_reports_data_loss` and `the_latest_replacement_of_a_damaged_inode_takes_its_name` in
`crates/store/tests/io_errors.rs`. `promises_hold_while_disks_refuse_writes` no longer ignores the signal on the nodes' behalf.
Damaging a real inode needs root, so no test in CI does that.

## Cost

The damaged file's space is lost until `fsck` has run.
