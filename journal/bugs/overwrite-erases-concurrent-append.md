# A region erased a concurrent append

## Found by

The independent test of the Python package's fixes.

## Symptom

A region that ended in an array's last chunk turned values that were appended meanwhile into NaN. A new variable left a store that
did not open.

## Cause

Zarr pads a last chunk without reading it, so the check of shared chunks missed it. Nothing compared a new variable with the
others at the commit.

## Fix

The commit checks under the lock that those arrays still have their shapes. Otherwise the write is repeated on the new store.

## Test

`test_region_keeps_a_concurrent_append_to_its_last_chunk` and `test_new_variable_is_refused_after_a_concurrent_append` in
`python/tests/test_killed_writes.py`.

## Cost

One more read for each such array, and its commit takes the lock.
