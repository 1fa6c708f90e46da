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

## Later changes

A successor still loaded all keys, and scanned all records. The restart of any other node, and any tenant's large upload, withheld all results too, because a round waited for
every scan and every upload. [Format 2](../backup-format-2.md) replaced the summaries with checkpoints. A successor now resumes its predecessor's feeds, and a round waits only for what a result needs.

## Test

`a_synchronous_cluster_with_an_old_backup_returns_results_after_its_driver_stops` in `crates/hashfold/tests/membership/backups.rs` has the 1,500 manifests and the latency.
The later changes have `the_successor_of_a_driver_reads_only_new_records`, `rounds_do_not_wait_for_the_scan_of_a_restarted_node` and `an_upload_withholds_only_the_results_of_its_own_tenant`.
