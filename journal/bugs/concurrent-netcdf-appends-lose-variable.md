# Concurrent NetCDF appends lost variables

## Found by

The independent test of the clients.

## Symptom

Four calls of `to_netcdf(mode="a")` returned, and the file had one of their variables.

## Cause

Each writer changed its own copy, which bypassed HDF5's lock.

## Fix

Writers take turns by a lock file. An append also holds HDF5's shared lock on the original, and fails if that has changed before
the rename.

## Test

`python/tests/test_output.py`: `test_concurrent_netcdf_appends_keep_every_variable` and
`test_netcdf_append_discards_no_write_of_another_program`.

## Cost

Writers of one file wait for each other. A call locks at most 64 files, and only checks the others.
