# A surviving disk undid a restored cluster's deletions

## Found by

The independent test of the operator's tools.

## Symptom

Uploads that were deleted after a restore became readable when a disk that was newer than the backup joined.

## Cause

The restore set the tenant's epoch back, so its tombstones were older than the grants on that disk.

## Fix

Every restore, of copies or from a bucket, raises each tenant's epoch by 2^32. The state lists the skipped epochs, so that nothing iterates over them, and a tenant
without removals keeps its shorter paths. The disk keeps its records, which may be the only ones.

## Cost

After a restore, each epoch in a grant takes four more bytes.

## Test

`a_surviving_disk_undoes_no_deletion_and_keeps_its_other_uploads` in `crates/node/tests/cluster/restored_histories.rs`.
