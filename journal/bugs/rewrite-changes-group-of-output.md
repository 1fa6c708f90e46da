# Rewriting an output changed its owner and group

## Found by

The independent test of the Python package's fixes.

## Symptom

A project's members could no longer read a rewritten NetCDF file.

## Cause

Only the mode was copied to the staged file.

## Fix

The group, the owner and the extended attributes, which hold ACLs, are copied too, as far as the writer may set them. A staged
Zarr directory gets those of the store.

## Test

`python/tests/test_output.py`: `test_rewritten_output_keeps_its_owner_and_group`.

## Cost

Other hard links keep the earlier contents, and an unprivileged writer becomes the owner. Avoiding that needs a write in place,
which is not atomic.
