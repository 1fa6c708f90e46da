# `save_mfdataset` and `DataTree` writes replaced an output by fill values

## Found by

The independent test of the clients and connectors.

## Symptom

A failed job left a well-formed output of fill values in place of the earlier one.

## Cause

Only the writers of `Dataset` and `DataArray` ran the job before xarray created the output.

## Fix

`output_hooks` covers every writer. NetCDF files are written beside their destinations and renamed, so an encoding error or an
interruption keeps the earlier file too.

## Test

`python/tests/test_output.py`: `test_failed_job_keeps_earlier_output`, `test_invalid_encoding_keeps_earlier_output` and
`test_failed_job_of_one_file_keeps_all`.

## Cost

`to_netcdf(mode="a")` copies the file first. A replaced file is a new inode, so other hard links keep the earlier contents.
