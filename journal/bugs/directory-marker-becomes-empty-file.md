# S3 directory markers became empty files

## Found by

The independent test of the clients.

## Symptom

The key `archive/2027/` became the empty file `2027`, and `store_dataset` failed on a Zarr store with markers.

## Cause

The S3 library strips the leading and final slash of a key.

## Fix

The node compares each key with its spelling in the listing. It reports a marker among `directories`, which the client makes
a tree, and refuses a leading slash.

## Test

`a_directory_marker_is_a_directory` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

A prefix with a marker of an empty directory has another hash than before: that of the local directory.
