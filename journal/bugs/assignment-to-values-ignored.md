# An assignment to `array.values[...]` was discarded

## Found by

The independent test of the clients and connectors.

## Symptom

A marker that a script had replaced by NaN still counted as data.

## Cause

`.values` returned a writable temporary copy.

## Fix

It is read-only for a lazy array. Loading the variable instead would silently move all later work to the client.

## Test

`python/tests/test_edge_cases.py`: `test_assignment_to_temporary_values_is_an_error`.

## Cost

A script that changes the copy needs `.to_numpy()`.
