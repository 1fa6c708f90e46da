# Combining files dropped or spread variables

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

A file without time steps lost its static variables. One member's scalar applied to all members. `m s-1` and `ms-1` counted as
equal.

## Cause

An empty file was skipped whole, a variable's copies were compared only among the files that had it, and spaces in units were
removed.

## Fix

An empty file adds the variables that no other has. Along a dimension of members, a variable that some lack is stacked, and
missing for those. A separator after the metre is significant before a unit that takes the prefix.

## Test

`python/tests/test_combining.py`: `test_file_without_time_steps_keeps_its_static_variables`,
`test_variable_of_one_member_is_missing_for_the_others` and `test_undecoded_attributes_must_agree`.

## Cost

Files that mix `ms-1` with `m s-1` need `preprocess`. A coordinate that only some members have gains their dimension.
