# A partial write turned a lost chunk into data

## Found by

The independent test of the clients.

## Symptom

After an append or a region write, values that had been an error read as 0.

## Cause

Zarr read the absent chunk as the fill value, and wrote it back whole.

## Fix

`lost_chunks.py` refuses a write that covers a part of an absent chunk which a manifest lists, also for a write without a result.

## Cost

A write that shares a chunk lists the array's directory once.

## Test

`test_lost_chunk_is_replaced_only_whole` in `python/tests/test_store_structure.py`.
