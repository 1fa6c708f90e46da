# A Zarr region write removed appended time steps

## Found by

The independent test of the clients.

## Symptom

After a region write, an array had its shape from before an append.

## Cause

Emptying `hashfold_computation` saved all the metadata that xarray had read from the consolidated copy.

## Fix

`set_computation` reads the current document, changes only that attribute, and writes it at once. It writes nothing if the
attribute is already empty. A region of NaN from memory now keeps its chunks, so they do not count as lost.

## Test

`python/tests/test_output.py`: `test_region_write_keeps_a_concurrent_append`.

## Cost

Zarr v3 has the shape and the attributes in one document, so an append between that read and that write, in an array's first
region write, was still undone. [A lock](concurrent-writes-revert-zarr-metadata.md) now excludes this package's writers.
