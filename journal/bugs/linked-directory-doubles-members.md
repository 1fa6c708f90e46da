# `**` matched a file twice through a link

## Found by

The independent test of the Python package's fixes.

## Symptom

A `latest` link made a model count twice in a mean.

## Cause

`**` had begun to follow links, and duplicates were removed only by path.

## Fix

A pattern with `**` keeps one path to each directory entry, the one with the fewest links. A link to itself is skipped like a
broken one. A plain `*` still matches both names, as in `glob`.

## Test

`python/tests/test_versions.py`: `test_recursive_pattern_matches_each_directory_once`.

## Cost

Each matched directory is resolved once.
