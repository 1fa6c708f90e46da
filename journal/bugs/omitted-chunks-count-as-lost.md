# Chunks that a rewrite omitted counted as lost

## Found by

The independent test of the Python package's fixes.

## Symptom

After `to_zarr(mode="a", write_empty_chunks=False)` of missing values, `open_dataset` refused the store.

## Cause

The manifest of the earlier write still listed every chunk.

## Fix

A write of a whole array that may omit chunks removes that array's manifests.

## Test

`python/tests/test_output.py`: `test_omitted_chunks_of_a_rewritten_array_are_not_lost`.

## Cost

Such a write lists each array's directory. A region write that omits chunks still causes the error, which names the remedy.
