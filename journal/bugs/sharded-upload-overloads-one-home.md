# Separate uploads made one node the home of 1.7 times its share

## Found by

The independent test at scale.

## Symptom

After an upload in shards, the fullest of 64 homes had 1.60 to 1.72 times the mean, and sent its excess in every job.

## Cause

Each batch drew eight consecutive homes from its hashes, whatever other batches had drawn.

## Fix

One node keeps a ledger of the tenant's recent uploads, and chooses each one's first home. The same 64 nodes then had at most 1.07 times the mean, in one run.
[The design](../upload-placement.md#separate-uploads) has the model for 499 nodes.

## Cost

An upload with a graph, of at least 1 MiB and with fewer homes than workers, makes one more request and plans twice. If the ledger's node is paused, that request takes up to 2 s.

## Test

`separate_uploads_balance_the_bytes_and_the_inputs_of_the_homes` in `crates/client/src/placement/nightly_tests.rs`,
`an_upload_starts_at_the_reserved_home_and_needs_no_reservation` in `crates/client/tests/faulty_nodes.rs`, and `crates/node/tests/cluster/upload_homes.rs`.
