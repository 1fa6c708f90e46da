# A commit overwrote what another program wrote during its sync

## Found by

The design review of `84dff27`.

## Symptom

Plain xarray appended to a store, or created a NetCDF file, while Hashfold's writer waited for `fsync`. Both succeeded, and only Hashfold's write
remained.

## Cause

Python made its last check before the commit, which syncs up to three times before its commit point.

## Fix

Python records the inode, size and modification time of each file before its checks, and the commit compares them after each of those syncs. A NetCDF file that was absent must stay so in any mode,
and is published with `RENAME_NOREPLACE`. A change raises `ConcurrentWriteError`.

The other program takes no lock, so the microseconds between a check and its rename remain. Nothing stops it from replacing Hashfold's write later, by
what it had read before.

## Cost

Up to four `stat` calls for each file of a partial write.

## Test

`a_change_of_a_read_file_during_any_sync_fails_the_commit_and_stays` in `crates/client/src/commit/tests/other_programs.rs`, and the tests of another
program in `python/tests/test_local_commits.py`.
