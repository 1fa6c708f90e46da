# A NetCDF-4 file that was overwritten while h5py had it open got the old metadata

## Found by

The independent test of the clients.

## Symptom

After `cp corrected.nc tas.nc`, a program that still had the file open read a mean of 58 instead of 290. So did every later process, from the cache.

## Cause

HDF5 shares its metadata cache among the handles with one driver, device and inode. The old `scale_factor` was cached under the new version.

## Fix

A local file is opened with HDF5's log driver, without logging, by one thread at a time. Opening the stream shares nothing either, but it ignores a
writer's lock, and resolves a link to another file within the same stream. The `stdio` driver loses the cause of an error.

Loaded variables with external or virtual storage are now refused like lazy ones, since their values can change without a new version. The cache has a
new file name, which discards the wrong entries.

## Cost

The first run after the upgrade reads every file again.

## Test

`test_file_that_was_overwritten_while_open_has_its_new_metadata` and `test_loaded_values_in_another_file_are_an_error`.
