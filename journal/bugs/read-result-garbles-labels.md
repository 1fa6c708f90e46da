# `read_result` garbled coordinates of durations and bytes

## Found by

The independent test of the clients.

## Symptom

The stations `OSL` and `BGO` became `b'O` and `b'B`, and a forecast step became `'21600000000 microseconds'`.

## Cause

`metadata.json` has labels that are not finite numbers as their `str`, and `read_result` only cast that text to the dtype.

## Fix

See [the same bug in an analysis](replayed-result-has-other-labels.md).

## Cost

None.

## Test

`test_result_equals_its_written_file`.
