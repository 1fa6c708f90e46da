# After a restore, a new tenant read another tenant's uploads

## Found by

The independent test of the operator's tools.

## Symptom

A disk that was newer than the backup joined the restored cluster. A tenant that was created after the restore then read the uploads of one that the restore had forgotten.

## Cause

A tenant's ID was its index, so the new tenant got the forgotten ID, which the disk's grants and claims name.

## Fix

Every restore, of copies or from a bucket, skips 2^20 tenant IDs. A skipped ID has the greatest tombstone for every object, so repair collects what only it had.

Filtering the disk's records when it joins was rejected. A disk with a damaged control log cannot tell that it is newer, and its records can be ahead of its own log.

## Cost

The state has the new field `lineage`. A later tenant's ID takes two more bytes in each grant. IDs stop being skipped after 2,048 restores in a row.

## Test

`a_surviving_disk_gives_a_new_tenant_nothing_of_a_forgotten_one` in `crates/node/tests/cluster/restored_histories.rs`.
