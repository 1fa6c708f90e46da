# `to_netcdf(file.name)` left an open temporary file empty

## Found by

The independent test of the clients.

## Symptom

After `to_netcdf(file.name)` of a `NamedTemporaryFile`, `file.read()` returned nothing.

## Cause

The output was renamed over the path, and the descriptor kept the earlier inode.

## Fix

If the writing process has the file open for writing, [it is empty](netcdf-write-overwrites-open-file.md), and HDF5 holds no lock on it,
the earlier inode gets a copy of the published output and is renamed back. The path names a whole file throughout.

## Test

`test_empty_temporary_file_has_the_netcdf_output` in `python/tests/test_output.py`.

## Cost

One more copy of such an output. If that copy fails, the call raises although the path has the new output. On a file system without hard
links, or if another process holds the descriptor, it still has the earlier contents.
