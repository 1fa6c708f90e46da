# The file cache was stale on read-only mounts

## Found by

The independent test of the clients and connectors.

## Symptom

A mapped write behind a read-only bind mount, or another image with equal timestamps, kept the old result.

## Cause

A read-only mount was taken as proof that a file cannot change.

## Fix

Files are synced on read-only mounts too. A local file system that is read-only as a whole, or of unknown type, has no final
versions.

## Test

`python/tests/test_versions.py`: `test_read_only_mount_proves_no_version`.

## Cost

Files on such mounts are hashed at each opening.
