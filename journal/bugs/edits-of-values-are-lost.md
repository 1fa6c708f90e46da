# Some assignments to `.values` were discarded

## Found by

The second independent test of the Python package's fixes.

## Symptom

Of several threads' edits, only one remained. An edit of held values had no effect after `.load()` or an item assignment.

## Cause

Each thread exported its own buffer. `.load()` and an item assignment gave the variable an array that was unrelated to the
buffer.

## Fix

A thread exports its values under a lock, and only if the variable has neither been exported nor changed during the job. An
item assignment also writes to the buffer, and `.load()` makes the buffer the variable's data. A read-only buffer was no
alternative, since its existing views would stay writable.

## Test

`python/tests/test_edge_cases.py`: `test_edit_by_another_thread_during_the_job_is_kept`,
`test_values_stay_shared_after_item_assignment` and `test_values_stay_shared_after_load`.

## Cost

A thread repeats its job if another has changed the variable meanwhile. Threads hash exported values one at a time. An
operator such as `+=` still gives the variable a new array, as with Dask.
