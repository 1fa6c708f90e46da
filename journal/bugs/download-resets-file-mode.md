# A download replaced a private file with a world-readable one

## Found by

The independent test of the clients.

## Symptom

`run -o DIR` and `get -o PATH` replaced a file of mode 0600 with one of mode 0644.

## Cause

The staged file had the default mode, and was renamed over the target.

## Fix

It first gets the target's mode and, as far as the user may set them, its owner and group.

## Test

`a_replaced_file_keeps_its_mode` in `crates/hashfold/tests/objects/destinations.rs`.

## Cost

Up to five system calls for each replaced file. ACLs are not copied.
