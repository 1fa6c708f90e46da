# A paused upload that named its hash exceeded the quota

## Found by

The independent check of [the fix for paused uploads](resumed-upload-exceeds-quota.md).

## Symptom

A node was paused for 13 s during an upload of 3 MB with `?hash=`, and another node took a second one. Both succeeded under a quota of 5 MB.

## Cause

An admission skipped the limit for objects that any reservation had. That could be the upload's own, which a late renewal had created
again, or that of another paused upload of the same object.

## Fix

Only a reservation that was admitted in the current view lets an upload skip the limit. Any other spares its bytes only if the bound
already includes them.

## Test

`paused_uploads_of_one_object_do_not_admit_each_other` and `a_renewal_during_a_measurement_does_not_admit_its_hash` in
`crates/replication/src/tests/quotas.rs`.

## Cost

After a change of the view, a tenant that is over its quota cannot start a second upload of an object whose first is in progress.
