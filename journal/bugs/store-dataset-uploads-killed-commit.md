# `store_dataset` stored the journal of a killed commit

## Found by

The independent test of the clients.

## Symptom

After a killed `to_zarr`, `store_dataset` raised a bare `FileNotFoundError`, or stored both versions of each file.

## Cause

That of [pattern-matches-killed-commit](pattern-matches-killed-commit.md).

## Fix

The same. The listing's errors also become the package's own.

## Cost

None.

## Test

`test_no_reader_lists_the_journal_of_a_killed_write` in `python/tests/test_local_commits.py`.
