# A write to a group's URL bypassed its Icechunk repository

## Found by

The independent test of the bucket writes.

## Symptom

`to_zarr("s3://bucket/repository/group", mode="w")` succeeded, and the repository's group kept its earlier values.

## Cause

Only the URL itself was checked for a repository, so the write became a plain export among the repository's objects.

## Fix

A URL below a repository is refused, with a message that names the `group` to pass.

## Test

`test_url_inside_a_repository_is_refused` in `python/tests/test_icechunk.py`.
