# A pattern opened both versions of a killed commit

## Found by

The independent test of the clients.

## Symptom

After a killed `run -o DIR`, `open_dataset("DIR/**/tas.nc")` returned the members of both versions.

## Cause

Python listed local directories itself, and descended into `hashfold-commit-*`.

## Fix

`put`, patterns, Zarr stores and `store_dataset` list a local directory by one function, `list_output_names`.

## Cost

None.

## Test

`test_no_reader_lists_the_journal_of_a_killed_write` in `python/tests/test_local_commits.py`.
