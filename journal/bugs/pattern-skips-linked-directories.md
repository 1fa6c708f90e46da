# A pattern omitted files behind a link to a directory

## Found by

The independent test of the clients.

## Symptom

A year on another disk was missing from a mean.

## Cause

fsspec's `glob` follows no link.

## Fix

`match_components` follows them, except that `**` skips a link to a directory on the way to it.

## Test

`python/tests/test_versions.py`: `test_pattern_follows_links_to_directories`.

## Cost

None.
