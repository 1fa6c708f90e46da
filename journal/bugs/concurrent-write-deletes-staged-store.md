# A Zarr write deleted the staged files of another store

## Found by

The independent test of the Python package's fixes.

## Symptom

A writer succeeded and left chunks without metadata, after a store with a similar name was replaced.

## Cause

The removal of abandoned staging directories matched the first 48 characters of the name, and assumed that their writers had
ended.

## Fix

The directory's name includes a hash of the whole path, and its writer holds a lock on it. Only a directory whose lock is free is
removed. A commit fails if a staged file is missing.

## Test

`python/tests/test_output.py`: `test_replacement_removes_only_abandoned_staging_directories` and
`test_deleted_staging_file_fails_the_write`.

## Cost

One `stat` for each staged file. Without `flock` on directories, abandoned ones stay.
