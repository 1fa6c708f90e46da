# `array.values *= 86400` raised an error

## Found by

The independent test of the Python package's fixes.

## Symptom

Any change to the `.values` of a lazy array failed with NumPy's `ValueError`.

## Cause

They had been made read-only, so that no assignment was discarded.

## Fix

They are writable again. The variable compares their hash when it is used and when their last view is freed, and takes changed
values as a constant. It keeps no unchanged values. Pinned earlier kernels return an independent copy, as their releases did.

## Test

`python/tests/test_edge_cases.py`: `test_assignment_to_values_changes_the_variable` and `test_unchanged_values_are_not_retained`.

## Cost

While a script holds the values, each operation on that variable hashes them. Changed values are uploaded with later jobs.
