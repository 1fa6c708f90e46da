# An append of events was refused if two batches shared a time

## Found by

The second independent test of the Python package's fixes.

## Symptom

A store with the days 0, 0 and 1 refused the days 1, 2 and 3.

## Cause

Unique new labels counted as keys even if the stored labels repeated.

## Fix

Labels are keys only if they are unique on both sides. Otherwise an append is refused only if the store has all of its
labels.

## Test

`python/tests/test_output.py`: `test_append_of_events_may_repeat_a_stored_time`.

## Cost

A partial overlap is not detected in a store whose labels repeat. Events whose times are unique on both sides cannot be told
from an overlapping series, and are still refused.
