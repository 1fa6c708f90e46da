# An append stored a missing integer as 0

## Found by

The independent test of the clients.

## Symptom

A complete `int16` file created a Zarr store. The next file had a missing value, and its append stored 0. A value beyond the range of
the dtype or the packing wrapped, also in a streamed write. `to_netcdf(mode="a")` ignored the packing and the fill value of the variable
that it replaced.

## Cause

xarray casts values to the stored dtype without a check. For NetCDF, it encodes a replaced variable as if it were new.

## Fix

Each narrowing cast to an integer in a write is checked (`cast_variable`), and a value that it would change is an error. A replaced
NetCDF variable is encoded as its readers will decode it (`adopt_stored_encoding`).

A first version downloaded the extremes of each streamed variable, although a write to a bucket must download no result
(`test_nodes_write_zarr_chunks`). The nodes now compare them, and the client reads them only if they are out of range.

Two cases are not checked: Dask variables, and the range of `_Unsigned` values with a fill value, which xarray casts earlier.
A streamed NaN that becomes a boolean has [its own check](streamed-nan-becomes-true.md).

## Test

`python/tests/test_output_encodings.py`: `test_value_that_the_stored_dtype_cannot_represent_is_refused`,
`test_streamed_append_wraps_no_value` and `test_replaced_variable_uses_the_stored_encoding`.

## Cost

A narrowed variable in memory takes one more temporary copy. A streamed one takes one more job, which finds its minimum and maximum.
A store of integers without a fill value must be created again before it can take a missing value.

A template of NaN with an integer encoding and no fill value is refused too, although later regions might have filled it. Accepting a
constant with `compute=False` was tried and left out, because the independent check then stored a real result of 40000 as -25536.
