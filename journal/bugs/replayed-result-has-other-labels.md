# `read_result` corrupted labels, so the manual's check failed for correct results

## Found by

The independent test of analyses.

## Symptom

`basin_1` and `basin_2` both became `b'basin`. Lead times and the times of a model calendar became text.

## Cause

`metadata.json` has labels that are not finite numbers as their `str`, and `read_result` only cast that text to the dtype.

## Fix

`planning/coordinates.py` parses bytes, durations, model times, the dtypes of pandas, and the tuples of a stacked dimension. `metadata.json` is
unchanged, so old results keep their hashes and read correctly too.

## Cost

The metadata does not record the type of other Python objects, or the calendar if the first time is missing, so those labels stay text. Recording
either would change hashes.

## Test

`test_result_has_the_labels_of_its_array`, `test_result_equals_its_written_file` and `test_stacked_result_can_be_unstacked`.
