# `to_netcdf` overwrote an inode that was still in use

## Found by

The independent check of the fixes of the clients' writes.

## Symptom

Closing an earlier `netCDF4.Dataset(path, "a")` reverted a confirmed output. An open reader got earlier and new values together, and
another hard link's contents were replaced.

## Cause

[An earlier fix](netcdf-write-bypasses-open-file.md) kept the inode of any unlocked file that the process had open for writing. The
classic format takes no lock.

## Fix

Only an empty file with one link keeps its inode. Any other is replaced by a rename.

## Test

`test_earlier_netcdf_writer_does_not_change_the_output` and `test_hard_link_of_an_open_file_keeps_its_contents` in
`python/tests/test_output.py`.

## Cost

After a second write to an open `NamedTemporaryFile`, its descriptor still reads the first output. The path has the second.
