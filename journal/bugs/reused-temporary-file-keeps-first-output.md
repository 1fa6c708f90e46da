# A temporary file's descriptor kept the first of two NetCDF outputs

## Found by

The independent check of the fixes of the clients' writes led to [a fix](netcdf-write-overwrites-open-file.md) that had this as its
cost.

## Symptom

After a second `to_netcdf(file.name)`, `file.read()` of a `NamedTemporaryFile` returned the first output.

## Cause

Only an empty file kept its inode, because file locks do not show who else uses earlier contents.

## Fix

The inode of an open `NamedTemporaryFile` also gets the output if Linux grants a write lease on its descriptor, which proves that no
process has another open file description or a mapping of one. That is tested after the rename, when the path no longer leads to the
inode, and a failed write never gets that far. A bare descriptor does not qualify, since it may be that of a NetCDF writer, which would
revert the output when it closes.

A first version linked the inode before the write. That changed its `st_ctime`, so a dataset that was opened from the file counted as
changed after a failed write. The link is now made just before the rename.

## Test

`test_temporary_file_has_each_netcdf_output` and `test_second_descriptor_of_a_temporary_file_keeps_its_contents` in
`python/tests/test_output.py`.

## Cost

A write over a file that the process has open for writing scans the garbage collector's objects once. The descriptor still keeps the
earlier output if it comes from `open` or `mkstemp`, if the file is open a second time, or if the system has no leases. As with xarray
alone, a lazy reader of the `NamedTemporaryFile` object itself sees the new bytes.
