# An assignment to `array.values[...]` was discarded

## Found by

The independent test of the clients and connectors.

## Symptom

A marker that a script had replaced by NaN still counted as data.

## Cause

`.values` returned a writable temporary copy.

## Fix

A change to that array now changes the variable; see `values-in-place-operator-refused.md`. Loading the variable instead would silently move all later work to the client.

## Test

`python/tests/test_edge_cases.py`: `test_assignment_to_values_changes_the_variable`.

## Cost

A script that needs an independent copy calls `.to_numpy()`.
