# An S3 error with status 200 reached the client whole

## Found by

The independent test of the open leads of the Python client and the command line.

## Symptom

The error of a multipart completion was printed with the session token that it repeated, and the exit status was 4 instead of
2.

## Cause

The connector passed on every response with a success status.

## Fix

It reads the documents of multipart requests and listings, and reduces an error document to its code.

## Test

`a_failed_completion_is_repeated_or_reported_by_its_code_alone` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

None.
