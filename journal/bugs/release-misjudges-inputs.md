# `release` kept two kinds of input, and removed the entries of a deleted tree

## Found by

The independent test of storage and retention.

## Symptom

A `file` line that no step named, or that had the bytes of a `text` line, stayed after the release. After a deletion of an input
directory without `--recursive`, another job's release removed an entry.

## Cause

The client uploaded every `file` line, but a description omits those that no step names, and a release skipped literals. A
deletion left the entries of a tree as inputs or results.

## Fix

`run` and `submit` upload only the local files that a step names. A release takes its candidates from the graph's whole object
table. A deletion without `--recursive` first grants the entries as uploads, with a root for the subtrees. An `s3://` line that no
step names is still ingested, and left to the sweep.

## Test

`a_file_that_no_step_names_does_not_outlast_its_job` in `crates/hashfold/tests/jobs/next_night.rs`, and
`a_release_takes_an_input_but_no_upload_that_is_a_literal_too` and `the_entries_of_a_deleted_input_tree_remain_as_uploads` in
`crates/node/tests/cluster/release/scope.rs`.

## Cost

A release searches for the record of each literal. A deletion of a tree reads its subtrees and the records of its entries. If it
then fails, the entries are uploads already.
