# Chunks that were written after opening read as the fill value

## Found by

The independent test of the clients.

## Symptom

A sum omitted a region that had been written since.

## Cause

Only the files that a graph reads were checked for changes.

## Fix

A plan that reads an absent chunk lists the array again, and fails if that chunk exists.

## Test

`python/tests/test_versions.py`: `test_chunk_that_was_written_after_opening_is_an_error`.

## Cost

One listing for each such array and job.
