# Two kinds of directory marker broke an ingest

## Found by

The independent test of the clients' leads.

## Symptom

`put s3://bucket/p` stored the empty object `p` although `p/a` existed. A marker `p/` with a nonzero size failed a whole
listing.

## Cause

An object took precedence over a prefix, and only an empty object counted as a marker.

## Fix

Both are directories.

## Test

`an_empty_object_with_keys_below_it_is_a_directory` and `a_directory_marker_is_a_directory` in
`crates/hashfold/tests/objects/bucket_faults.rs`.

## Cost

One listing for each URL that names an empty object. A marker's own bytes are not stored.
