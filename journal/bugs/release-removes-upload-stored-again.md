# A release removed lost uploads that `run` had sent again

## Found by

The reproduction of K2.

## Symptom

After the runbook for three lost disks, the release of the job that had sent the files again removed 4% of the uploads.

## Cause

Only an object's record says that it is an upload, and the new record said that it was an input.

## Fix

An input gets a restoration epoch if its earlier record may be lost or unreachable, and neither a removal nor `acknowledge-loss` has given that up.
If the record proves lost, only `delete` removes the object. If the record returns, it decides.
A result that a job computes with the bytes of a lost upload is still removed with that job.

## Cost

A release keeps the new inputs in a lost segment that were sent before the acknowledgement, since nothing tells them from lost uploads.

## Test

`a_release_keeps_a_lost_upload_that_was_sent_again_as_an_input` in `crates/node/tests/cluster/maintenance/lost_grants.rs`.
