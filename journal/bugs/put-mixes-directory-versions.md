# `put` stored a mix of two versions of a directory

## Found by

The independent test of the clients.

## Symptom

`put DIR` beside an atomic replacement of DIR exited with 0, and returned a tree with 188 files of one version and 812 of the other.

## Cause

A file was checked again only if it was sent, and the tenant had both versions.

## Fix

Once all paths of a command are hashed, each directory is listed again and each file's version is read again. A file with only another inode number is
hashed again, since FUSE and SMB can renumber files. `store_dataset` also checks the files that it does not send, and lists its directories again.

## Cost

One more `stat` for each file, and one more listing for each directory, in parallel.

## Test

The tests in `crates/client/src/local_object.rs`, and `test_store_that_changes_during_its_upload_is_refused` in `python/tests/test_local_commits.py`.
