# Deletions of unknown hashes filled the reserve

## Found by

The reproduction of K67.

## Symptom

On full disks, 63 deletion requests stopped the cluster permanently.

## Cause

No check of free space covered the control log, and each unknown hash gets a permanent tombstone.

## Fix

Voters report their space in heartbeat replies, and the leader's heartbeat carries that of the majority with the most. A logged flag would lag, and
would not know a request's size. Below half of the reserve, `propose` refuses new jobs, protections, versions of refs and shares. A removal may use the other half
only if it releases a job, or frees more than it logs. Each removal must fit in half of the free space.

## Cost

One byte in each heartbeat and reply while the disks have space. A minority of full disks can still run out, and is then marked down.
The publications of jobs that have started are not limited.

## Test

`deletions_of_unknown_hashes_leave_space_for_the_deletion_of_uploads` in `crates/node/tests/cluster/limits/disk_reserve.rs`.
