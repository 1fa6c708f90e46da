# A delayed multipart completion could replace a newer object

## Found by

The independent test of the clients, as a lead.

## Symptom

Nothing stopped a completion that a proxy had delayed, and an abandoned upload stayed open.

## Cause

The S3 library gives a completion no condition, and an expired lease only dropped the upload.

## Fix

The connector adds `If-Match` or `If-None-Match` to the completion. An upload that is dropped is aborted, which also works at a
server that ignores conditions.

At such a server, nothing can stop a delayed single PUT, or a completion whose node has failed: the request is valid, and no
later request can revoke it without the upload's ID.

## Test

`a_completion_names_the_version_that_it_replaces_if_the_server_allows_that` and
`an_abandoned_multipart_upload_is_aborted_before_its_delayed_completion` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

One HEAD for each multipart object.
