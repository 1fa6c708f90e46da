# `-o /dev/fd/N` replaced the file of the descriptor

## Found by

The independent test of the open leads of the Python client and the command line.

## Symptom

`get HASH -o /dev/fd/3 3>>results.txt` removed the earlier contents of the file.

## Cause

Only `-` and `/dev/stdout` counted as descriptors. Another path was resolved, and the download was renamed over the file.

## Fix

Every path that leads to a descriptor of the process, also through symbolic links, is written through a duplicate of that
descriptor.

## Test

`a_path_of_a_descriptor_appends_to_its_file` in `crates/hashfold/tests/objects/destinations.rs`.

## Cost

None.
