# `put` omitted a user's entries named `.hashfold-download-*`

## Found by

The independent test of the clients.

## Symptom

Such a file or directory was missing from the uploaded tree, and a download beside such a directory deleted it.

## Cause

A staging directory was recognized by its name alone.

## Fix

It must also be a directory whose entries have only the names that a download creates.

## Test

`entries_that_only_have_the_name_of_a_staging_directory_are_uploaded_and_kept` in `crates/hashfold/tests/objects/destinations.rs`.

## Cost

A user's directory with that prefix is still taken for one if it is empty or unreadable, or has only entries named `lock`, `N` and
`backup-N`.
