# `store_dataset` of kerchunk references stored no data

## Found by

The independent test of the clients' new formats and operations.

## Symptom

The hash gave other values after the original file was rewritten.

## Cause

Only the JSON file was stored, and its URLs were resolved on the reader's machine.

## Fix

`store_dataset` refuses references, and `open_dataset` refuses those in a stored tree.

## Cost

The original files must be stored instead.

## Test

`test_references_are_neither_stored_nor_opened_from_a_tree` in `python/tests/test_archives.py`.
