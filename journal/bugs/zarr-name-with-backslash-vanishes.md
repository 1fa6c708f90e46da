# A Zarr variable with a backslash in its name vanished

**Found by** the independent tests of `32dbf172`.

**Symptom.** `to_zarr` succeeded, and the store lacked the variable when it was opened again. A slash had the same effect. A directory with such a name was omitted on opening.

**Cause.** Zarr replaces each backslash of a path by a slash, and so creates or seeks a subgroup.

**Fix.** A write that includes a result refuses such a name before anything changes. Opening refuses such a member.

**Tests.** `test_name_that_zarr_would_change_is_not_written` and `test_stored_name_with_a_backslash_is_refused` in `python/tests/test_chunked_formats.py`.

**Cost.** A store that xarray alone wrote with such a name has an ordinary subgroup, which `group=` opens.
