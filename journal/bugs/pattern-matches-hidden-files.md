# `*.nc` matched hidden files

## Found by

The independent test of the clients and connectors.

## Symptom

A hidden copy joined an ensemble, and changed its mean.

## Cause

`fnmatch` and fsspec's `glob` let a wildcard match a leading dot.

## Fix

All patterns go through `select_names`, which follows Python's `glob`.

## Test

`python/tests/test_versions.py`: `test_wildcards_match_no_hidden_names`.

## Cost

None.
