# A killed append to a bucket leaves a changed static variable partly new

## Found by

The independent test of the clients.

## Symptom

A variable without the appended dimension has earlier and new chunks, until the append is repeated.

## Cause

`write_zarr_variables` left it out of `overwritten_paths`, so it got no placeholders.

## Fix

The client compares the decoded values. A changed variable gets placeholders and then its new chunks, both before the metadata.
xarray reads some values of a variable of dates or objects before it appends, so the repeated append sees their placeholders as absent
chunks.

## Test

`test_killed_append_leaves_one_version_of_a_static_variable` and `test_killed_append_of_static_dates_or_objects_is_repeated` in
`python/tests/test_killed_writes.py`.

## Cost

Each append reads its static data variables, and their new chunks pass through the client. After a killed append that changed a
variable of dates or objects, xarray may not open the store until the append is repeated.
