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

## Cost

One further request in 32 rounds, and up to 24 MiB of memory. A successor no longer notices a missing manifest inside a block; a restore does. It
still lists the manifests and scans all records, so a smaller part of its delay grows with the backup.

## Test

`a_restarted_driver_reads_few_manifests_and_uploads_no_object_again` in `crates/hashfold/tests/membership/backups.rs`.
