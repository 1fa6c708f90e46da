# A write to a group's own path relabeled inherited labels

## Found by

The independent test of the clients.

## Symptom

A stored variable got the years of the new one.

## Cause

The check saw no ancestor above the given path.

## Fix

`split_store_path` resolves a path to the outermost store and a group in it.

## Cost

None.

## Test

`test_path_of_a_group_names_that_group` in `python/tests/test_store_structure.py`.
