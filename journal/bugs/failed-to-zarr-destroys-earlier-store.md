# A failed job in `to_zarr(mode="w")` destroyed the earlier store

## Found by

The independent test of the clients and connectors.

## Symptom

A step that encodes the chunks failed, and the earlier store was gone.

## Cause

xarray empties the store and creates the arrays before the job that encodes the chunks runs.

## Fix

xarray now writes to a `StagedStore`, which commits after every chunk exists. A local store is published by renaming. In an object
store, the new chunks use the other key separator, so they do not touch the earlier ones; any object that is overwritten has a
backup until the commit. Staging under a temporary prefix was rejected, because the copy to the final keys can fail halfway too.

## Test

`python/tests/test_output.py`: `test_failed_encoding_step_keeps_earlier_store`, and `test_failure_of_any_change_mixes_no_outputs`,
which fails each single change once and for good. `test_failed_write_by_the_nodes_is_safe_to_repeat` in `test_object_store.py`
uses a bucket.

## Cost

Both stores need space until the commit. Overwritten objects of a bucket are downloaded first, and each written array is listed. A
client that is killed between renames (see `terminated-commit-removes-store.md`), or while it overwrites objects under equal keys (scalars, one-dimensional Zarr v2
arrays, regions), leaves a store that does not open or a partial region until the call is repeated.
