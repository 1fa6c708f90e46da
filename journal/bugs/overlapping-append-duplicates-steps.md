# An overlapping append stored days twice

## Found by

The independent test of the Python package's fixes.

## Symptom

Days 2 to 5 were appended to days 1 to 4.

## Cause

The append was refused only if the store had all of its labels.

## Fix

One stored label is enough, unless the labels number members or repeat within the append.

## Test

`python/tests/test_output.py`: `test_overlapping_append_is_refused`.

## Cost

None.
