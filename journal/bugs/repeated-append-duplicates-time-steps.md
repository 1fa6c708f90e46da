# Repeating a failed Zarr append duplicated time steps

## Found by

The independent test of the clients and connectors.

## Symptom

After an `UnavailableError`, the repeated append left the times twice, once with fill values.

## Cause

xarray resized the arrays and appended the coordinate before the chunks were written, and nothing undid that.

## Fix

The new shapes are published after the chunks, and restored after a failure. An append that was killed between two arrays'
metadata is completed by its repetition. An append whose labels the store already has is refused.

## Test

`python/tests/test_output.py`: `test_failure_of_any_change_mixes_no_outputs` and
`test_append_that_would_corrupt_the_store_is_refused`.

## Cost

An append reads the store's coordinates.
