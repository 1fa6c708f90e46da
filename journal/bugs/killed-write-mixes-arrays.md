# A killed write left earlier and new arrays together

## Found by

The independent test of the Python package's fixes.

## Symptom

After `SIGKILL` during `to_zarr(mode="a")`, the store opened with a few new arrays among the earlier ones. Regions and
`save_mfdataset` had the same fault.

## Cause

Each array, chunk or file was renamed or written separately.

## Fix

[One commit routine](../local-commits.md) has since replaced this code and its tests.

`transactions.py` first replaces each changed local file by a symbolic link through one shared link, which changes no contents.
One rename of the shared link commits them all. The next write of those files finishes a killed writer's transaction.

Exchanging a hard-linked copy of the whole store was rejected. It costs time for every file, discards concurrent writes, and
changes the timestamps of arrays that a script has open.

A bucket, or a file system without symbolic links, has no such step. There, every overwritten chunk becomes an undecodable
placeholder before the first gets its new value. The placeholder of a partly replaced chunk holds the earlier bytes, so
repeating the write loses nothing.

## Test

`python/tests/test_killed_writes.py`: `test_killed_local_write_leaves_one_version_and_is_repeated`,
`test_killed_write_of_several_files_leaves_one_version` and `test_killed_write_without_an_atomic_step_leaves_no_mix`.

## Cost

A local commit takes about six more system calls for each file. In a bucket, an overwritten chunk takes one more PUT, and a
region of a template is staged like any other. An append to a bucket has no placeholders, so that a kill leaves the earlier data
readable. If it also changes a variable without the appended dimension, a kill can leave that variable partly new.
`save_mfdataset` has no such protection without symbolic links.
