# A killed update of a bucket's array destroyed its own input

## Found by

The independent test of the Python package's fixes.

## Symptom

After `SIGKILL` during `open_dataset(URL).clip(min=0).to_zarr(URL, mode="a")`, chunks had neither their earlier nor their new
bytes.

## Cause

A placeholder kept the earlier bytes only if the write replaced a part of its chunk.

## Fix

It always keeps them, and the manual says how to restore the store. The call itself still cannot be repeated before that, since
its input is unreadable. Omitting the placeholders was rejected: repeating an update such as `+ 1` would then change some values
twice without an error.

## Test

`test_placeholders_keep_the_earlier_chunks_through_repeated_failures` in `python/tests/test_killed_writes.py`.

## Cost

Overwriting chunks in a bucket uploads their earlier bytes once.
