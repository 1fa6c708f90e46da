# A replaced Zarr variable kept its earlier units

## Found by

The independent test of the clients.

## Symptom

After `to_zarr(mode="a")` replaced `tas` in K by `tas` in degC, the store had the new values with `units="K"`.

## Cause

xarray writes no attributes of an existing Zarr array.

## Fix

A write that replaces whole arrays stages their new `units` with their chunks (`find_changed_units`). A refusal would also have
rejected right values whose units have a spelling that the client does not know.

These cases keep the stored units, as in xarray:

- A write with `mode="r+"` or `region`. It often fills a template, whose units are right even if the data has stale attributes.
- A coordinate that also labels a variable that the write does not replace.
- A write that is not staged, because it has no Hashfold result, or has Dask variables that are deferred or distributed.

Other attributes stay too. In a bucket, a write of a single chunk uses no placeholder, so a client that is killed between that chunk
and the metadata leaves the earlier units until the write is repeated.

## Test

`python/tests/test_output_encodings.py`: `test_replaced_zarr_variable_gets_its_new_units`.

## Cost

If the new data's own `units` are stale, they now replace the stored ones, as they do in NetCDF.
