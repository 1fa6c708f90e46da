# `replay -o s3://...` wrote a local directory `s3:`

## Found by

The independent test of the open leads of the Python client and the command line.

## Symptom

The command exited with 0, and the bucket stayed empty.

## Cause

Only the path for a blob refused a URL.

## Fix

`replay`, which has no cluster to write through, refuses a URL before it starts.

## Test

`replay_refuses_a_url` in `crates/hashfold/tests/objects/destinations.rs`.

## Cost

None.
