# `hashfold_computation` replayed to other values than the file's

## Found by

The independent test of the clients and connectors.

## Symptom

The attribute survived packing, a narrower dtype, an overwrite with `mode="a"` and, in consolidated metadata, the write of a
region.

## Cause

It was set before encoding, and only the shapes of existing Zarr arrays were compared.

## Fix

The stores' hooks drop it if the encoding or the existing variable rounds the values, empty it in an overwritten NetCDF variable,
and consolidate the metadata again after emptying it.

## Test

`python/tests/test_output.py`: `test_changed_values_name_no_computation` and `test_failed_region_write_is_undone`.

## Cost

A packed output names no computation.
