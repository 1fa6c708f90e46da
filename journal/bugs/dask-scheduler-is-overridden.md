# `to_zarr` replaced the user's Dask scheduler

## Found by

The second independent test of the Python package's fixes.

## Symptom

A Dask variable whose function is not thread-safe was written with wrong values beside a result, although the user had
selected the synchronous scheduler.

## Cause

A staged write replaced `chunkmanager_store_kwargs` with the threaded scheduler.

## Fix

The write keeps the caller's options, and uses threads only if the selected scheduler does. Other processes cannot write to a
staged store, so a process pool's tasks run synchronously.

## Test

`python/tests/test_output.py`: `test_dask_variable_uses_threads_only_if_its_scheduler_does`.

## Cost

With a process pool or a custom scheduler function, the Dask variables of such a write use one core.
