# A pipe received bytes before their check

## Found by

The review of assumptions (`journal/assumptions.md`).

## Symptom

`get` wrote a blob of over 1 MiB to a pipe while it arrived, so only the exit status told of a corruption.

## Cause

A blob's hash can be checked only after its last byte.

## Fix

A blob of up to 64 MiB is verified in memory first. A larger one is read twice: the first pass verifies it and hashes each 4
MiB, and the second writes only segments that match. A temporary file would have refused blobs that exceed its disk.

## Test

`a_stream_receives_only_verified_bytes` in `crates/client/tests/faulty_nodes.rs`.

## Cost

A pipe gets its first byte after a whole download, and a blob of over 64 MiB crosses the network twice. `-o FILE` is
unaffected.
