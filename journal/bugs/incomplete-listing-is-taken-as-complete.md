# An incomplete listing was taken as the whole prefix

## Found by

The independent test of the clients.

## Symptom

`put s3://...` stored 1,000 of 1,500 objects after an error document with status 200, or a truncated page without a token.

## Cause

The S3 library reads any XML document as a last page, and ignores `IsTruncated`.

## Fix

The connector checks a listing's root element, and treats an error document by its code. A truncated page without a new token
is an error.

## Test

`an_incomplete_listing_is_repeated_or_refused` in `crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

Each page is parsed twice.
