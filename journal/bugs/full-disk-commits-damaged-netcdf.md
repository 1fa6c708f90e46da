# A nearly full disk committed a NetCDF file with zeros

## Found by

The independent test of the clients.

## Symptom

`to_netcdf` with h5netcdf returned, and replaced the earlier file by one whose last values were 0.

## Cause

HDF5 writes a buffer when its dataset is closed. h5py does that in a destructor, which only prints the error.

## Fix

`FlushedArray` flushes the dataset within each write, where the error is raised. HDF5 can still crash the process when it then closes the file, but nothing is committed.

## Cost

One flush for each variable or Dask block, without a sync.

## Test

`test_full_disk_commits_no_incomplete_file` in `python/tests/test_store_structure.py`.
