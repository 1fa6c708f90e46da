# An accepted job never finished because its restored inputs filled the disks

## Found by

The independent test of storage.

## Symptom

Seven of sixteen half-full nodes failed. The restoration filled the others, and the job waited for an input indefinitely.

## Cause

Every restored object got three replicas, and no step could read a pack.

## Fix

While jobs are unfinished, a restoration stores replicas only if they leave three times the reserve free. Otherwise, and if storing fails, the decoding
node gets a *virtual copy*: the record names it, and it decodes the object into its cache whenever a reader asks. The object counts as missing, so it is
restored hourly, and without that margin in the last quarter of its pack's retention.
One durable copy was rejected: it still needs the inputs' size, and repair would triple it. A cached copy can be evicted before its step runs.

## Cost

A read of such an object decodes its pack. A blob of over 32 MiB needs space in the disk cache of one node.

## Test

`steps_read_lost_inputs_from_packs_if_their_replicas_do_not_fit` in `crates/node/tests/cluster/limits/disk_reserve.rs`.
Three tests in `maintenance/lost_roots.rs` used full disks to make a restoration fail. They now block the reads of fragments instead.
