# The check missed labels of another name

## Found by

The independent test of the clients.

## Symptom

Values got the projection, level or bounds of a stored variable with another name.

## Cause

Only variables of equal names were compared, and not the attributes that refer to them.

## Fix

A replaced Zarr array gets the new references and units. Any other write must refer to equal labels.

## Cost

None.

## Test

`test_projection_of_another_name_labels_only_its_values`, `test_replaced_array_gets_its_new_labels` and `test_bounds_of_another_name_relabel_nothing` in `python/tests/test_store_structure.py`.
