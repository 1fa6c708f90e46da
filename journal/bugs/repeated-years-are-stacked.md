# Two files of the same years were both counted

## Found by

The independent test of the clients.

## Symptom

`concat_dim="year"` doubled a total.

## Cause

Equal labels in all files were accepted for any dimension without `time` in its name.

## Fix

They are accepted only if they count from 0 or 1, or the name is that of an ensemble's members. `compat="override"` also no longer
drops a file with a scalar time.

## Test

`python/tests/test_combining.py`: `test_repeated_years_are_an_error_under_any_name` and
`test_override_drops_no_file_with_a_scalar_time`.

## Cost

None.
