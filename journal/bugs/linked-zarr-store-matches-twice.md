# `**` matched a Zarr store twice through a link

## Found by

The second independent test of the Python package's fixes.

## Symptom

With a link `latest.zarr`, the pattern `**/*.zarr` gave one member too many.

## Cause

`remove_aliases` resolved only the parent of a match.

## Fix

It resolves the match itself if that is a directory. Pinned earlier kernels keep their release's matches.

## Test

`python/tests/test_versions.py`: `test_recursive_pattern_matches_a_linked_store_once`.

## Cost

None.
