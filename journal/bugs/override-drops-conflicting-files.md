# With `compat="override"`, files with other values at the same times were dropped

## Found by

The independent test of analyses.

## Symptom

A pattern that matched two versions of a year gave the older one, without an error.

## Cause

The option skipped every comparison, also in a merge of variables that have the combined dimension.

## Fix

A merge skips only the variables that lack the combined dimensions. If there are none, it skips only coordinates, and only if each file has other
variables, as with the heights of `tas` and `uas`.

## Cost

Variables that several files have at the same times are now compared with this option too.

## Test

`test_override_drops_no_version_of_a_file`, `test_override_drops_no_file_among_scalar_times` and
`test_override_takes_the_first_height_as_xarray_does`.
