# An edited and reloaded function was refused until Python restarted

## Found by

The independent test of the Python package.

## Symptom

The error said that the file was edited after its import.

## Cause

`linecache` still held the earlier text.

## Fix

If the cached text does not match the function, the cache is checked against the file. Checking first would refuse a
function that was captured before its file was edited.

## Test

`python/tests/test_capture.py`: `test_function_of_an_edited_file_is_captured_after_a_reload`.

## Cost

None.
