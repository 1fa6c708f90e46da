# A copy of an earlier release's local cluster kept its ports and ID

## Found by

An independent test of [explicit restores](../explicit-restore.md).

## Symptom

A copy that first started while its original was stopped answered at the original's endpoints.

## Cause

Earlier releases recorded no path, so the copy's first start looked like an upgrade.

## Fix

A node's log begins with the time of its first start, and no copy preserves a file's creation time. A directory without a recorded path is a copy
if a log was created after its first line. Treating every such directory as a copy would have changed the endpoints at each upgrade.

## Cost

A copy without its logs, or on a file system without creation times, still looks like an upgrade. A directory that was unpacked from an archive
at its old path gets new ports and a new ID.

## Test

`a_copy_of_an_earlier_releases_local_cluster_takes_no_port_of_its_stopped_original` in `crates/hashfold/tests/membership/restores.rs`.
