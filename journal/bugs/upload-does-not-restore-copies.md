# `upload` acknowledged a file with two live copies

## Found by

The independent test of the clients.

## Symptom

A holder was down, `upload` made no third copy, and two more failures lost the file.

## Cause

Each caller chose whether stored objects are confirmed. `upload` chose no, which was safe only while it always packed its files.

## Fix

`find_objects_to_send` confirms whatever is not a job's input, so no caller can skip that. `upload` confirms its `hash` lines too.

## Cost

`upload` has the holders read their copies of unchanged files, as `put` does.

## Test

`upload_restores_the_copies_of_stored_files_and_hashes` in `crates/hashfold/tests/objects.rs`.
