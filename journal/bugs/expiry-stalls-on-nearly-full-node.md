# Jobs did not expire while their tenant's maintainer had a nearly full disk

## Found by

The independent test of storage and retention.

## Symptom

Jobs with an expiry of 1 s were unreleased after 111 s.

## Cause

The maintainer indexes a job before it schedules the expiry, and could not load a description that did not fit on its disk.

## Fix

See [full_disk_blocks_takeover](full_disk_blocks_takeover.md).

## Test

`a_job_expires_although_its_maintainer_has_no_space_for_the_description` in `crates/node/tests/cluster/limits/full_disks.rs`.

## Cost

None.
