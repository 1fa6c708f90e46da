# A checked write left a store that did not open

## Found by

The independent test of the clients.

## Symptom

A variable had another length than the others, or a child group another than its inherited index.

## Cause

Nothing compared the lengths of dimensions.

## Fix

`postcondition.py` compares them in the staged store, and refuses a conflict that the earlier store did not have.

## Cost

It reads the metadata of the changed groups' arrays once more. A group whose index is inherited can no longer be appended to.

## Test

`test_variable_of_another_length_is_refused` and `test_append_separates_no_group_from_its_inherited_index` in `python/tests/test_store_structure.py`.
