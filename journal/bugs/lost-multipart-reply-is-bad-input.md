# A lost reply of a multipart completion was bad input

## Found by

The independent test of the clients.

## Symptom

A write of over 8 MiB exited with 2 and `NoSuchUpload`, although the object was written.

## Cause

The repeated completion named a consumed upload, and every 404 was final.

## Fix

`NoSuchUpload` gives 503, so the client writes the batch again.

Under load the test later failed with "changed after it was opened": the server was probably still completing the upload while the node
compared the object's contents. A comparison is now repeated if the version changes meanwhile.

## Test

`a_failed_completion_is_repeated_or_reported_by_its_code_alone` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

The batch is sent twice.
