# An append of undecoded times got wrong dates

## Found by

The independent test of the clients.

## Symptom

Numbers with another reference date were appended as they were, and identical undecoded times were refused.

## Cause

The checks compared the store's decoded times with the new data's numbers or cftime objects.

## Fix

The store's times are read in the form of the new ones. Undecoded times must have the store's units and calendar, in any write
to an existing array.

## Test

`python/tests/test_output.py`: `test_undecoded_times_are_appended_only_in_the_units_of_the_store` and
`test_members_are_appended_with_any_decoding`.

## Cost

None.
