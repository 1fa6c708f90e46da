# `store_dataset` returned with two live copies

## Found by

The independent test of the clients.

## Symptom

While a node was down, storing a dataset again confirmed no copies, so two more failures lost it.

## Cause

Files with cached hashes were skipped after a query that restores nothing and counts a job's inputs as stored. `put_tree`
confirmed nothing either.

## Fix

`put_tree` confirms three live copies of every blob and tree. `store_dataset` skips only the files that are uploads.

## Test

`crates/client/tests/stored_trees.rs`, and `test_stored_dataset_makes_inputs_uploads` in `python/tests/test_versions.py`.

## Cost

One more query for each call, and a file that was only a job's input is read again.
