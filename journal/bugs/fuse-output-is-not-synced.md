# A large output on FUSE was not durable

## Found by

The design review of `84dff27`.

## Symptom

After a power loss, all 1,100 files of a successful download to `bindfs` were empty.

## Cause

Above 1,024 paths, the commit called only `syncfs`, which Linux does not pass to an ordinary FUSE server.

## Fix

`syncfs` is used only on ext4, XFS and Btrfs, and only from Linux 5.8, which reports its errors. Elsewhere each path is synced.

## Cost

Large outputs on other file systems take longer. On ext4, 10,000 separate syncs took 2 s, against 0.3 s.

## Test

`each_of_many_files_is_synced_unless_syncfs_is_known_to_work` in `crates/client/src/commit/tests.rs`.
