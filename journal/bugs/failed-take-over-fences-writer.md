# A take-over of a damaged backup fenced its writer

## Found by

Reading, in the independent test of backups.

## Symptom

The restore failed, and a surviving cluster could no longer write its backup.

## Cause

The restore appended its manifest before it read the others.

## Fix

It first reads all manifests and pages, then appends its own, and then reads those that the writer has added meanwhile.

The files of objects are still read after the fence. Reading them twice would double the time of every take-over, which is for a lost cluster.

## Cost

None.

## Test

`a_take_over_of_a_backup_with_a_missing_manifest_does_not_fence_its_writer` in `crates/hashfold/tests/membership/backups.rs`.
