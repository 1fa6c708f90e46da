# One restart withheld the results of a cluster with an old synchronous backup

## Found by

The independent test of backups.

## Symptom

With 1,500 manifests and 250 ms for each request to the bucket, `run` failed after the node that wrote the backup was stopped.

## Cause

Its successor read every manifest, to learn which objects and records the backup has.

## Fix

The writer saves those keys for blocks of 32, 1,024 and 32,768 manifests, under the hash of the block's last manifest. A successor reads the
largest summaries, and the manifests of a block that has none. The same `run` then took 4 s.

Every 32 rounds, the writer also saves the last sequence number as a hint. A successor lists only the manifests from there on.

## Cost

Two further requests in 32 rounds, and up to 24 MiB of memory. A successor no longer notices a missing manifest inside a block; a restore does.

## What is still open

A successor still loads all keys, and scans all records. To continue its predecessor's feeds instead, each manifest would need every node's cursor, the nodes would have to keep
their feeds from the last manifest on, and the list of lost objects would have to be saved. That was not built.

## Test

`a_synchronous_cluster_with_an_old_backup_returns_results_after_its_driver_stops` in `crates/hashfold/tests/membership/backups.rs` has the 1,500 manifests and the latency.
`a_restarted_driver_reads_few_manifests_and_uploads_no_object_again` checks the summaries, and `the_successor_of_a_driver_reads_only_new_records` is the expected failure.
