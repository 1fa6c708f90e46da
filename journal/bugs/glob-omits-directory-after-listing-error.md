# A failed listing dropped files from `open_dataset`

## Found by

The independent test of the clients and connectors.

## Symptom

A pattern with a wildcard in a directory lost a year when that directory's listing failed.

## Cause

fsspec's `glob` ignores every `OSError` of a listing.

## Fix

`match_components` matches one path component at a time, on every file system, and lets errors pass.

## Test

`python/tests/test_versions.py`: `test_failed_listing_is_an_error`.

## Cost

An unreadable directory that a wildcard matches is now an error.
