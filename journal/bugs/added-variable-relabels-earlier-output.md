# An added variable relabeled an earlier result

## Found by

The independent test of the clients.

## Symptom

After `tas` was written, `pr` with descending latitudes was added with `mode="a"`. In Zarr and in NetCDF, `tas` then had its hemispheres
swapped, and kept its `hashfold_computation`.

## Cause

xarray overwrites every coordinate that a write contains. Only a Zarr write with `append_dim` compared them first.

## Fix

`check_shared_coordinates` refuses a write that changes a coordinate of a stored data variable that it does not replace. It accepts
differences of rounding, and ignores a Zarr template's variables, which have no chunks. In NetCDF, equal times keep their stored units
if the write keeps their bounds, which share those units.

A write with `region` is not checked. xarray writes no index then, but it does overwrite other coordinates in that region.
Neither are the variables of child groups, which inherit coordinates in a `DataTree`.

## Test

`python/tests/test_output_encodings.py`: `test_added_variable_relabels_no_stored_variable` and
`test_added_variable_keeps_the_stored_time_bounds`.

## Cost

Such a write reads the shared coordinates. To change one on purpose, write all of its variables, or write the coordinate alone.
