# An interrupted download left partial files in its target

## Found by

The independent test of the clients.

## Symptom

After Ctrl-C and a repeated `get`, the directory kept truncated files, which `put` then included.

## Cause

Only a destructor removed the staging directory, and later downloads ignored it.

## Fix

A staging directory holds a file lock, and a download removes those that are not locked. Hashing skips their names. The
single files of `export`, `upload`, `trace` and `replay` use the same staging.

## Test

`the_files_of_an_interrupted_download_are_not_uploaded_and_the_next_download_removes_them` in
`crates/hashfold/tests/objects/destinations.rs`.

## Cost

A download lists the directory in which it stages. A directory that [looks like a staging directory](put-omits-staging-names.md) is never
uploaded with its parent.
