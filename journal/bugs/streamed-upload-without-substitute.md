# A large upload always failed if its three holders lacked space

## Found by

The independent test of storage and retention.

## Symptom

With three of seven disks nearly full, about one large file in 35 failed at every attempt.

## Cause

`store_stream` sent the body only to the three write targets, and a substitute could only fetch it from one of those.

## Fix

It first asks each target whether the declared size fits, and substitutes those that refuse or do not answer. With fewer than three
nodes, it fails before it reads the rest of the body. Uploads, ingestion and restoration pass their sizes.

## Test

`a_stream_goes_to_substitutes_if_no_holder_has_space_for_it` in `crates/replication/src/tests/objects.rs`.

## Cost

One more round trip for a blob of at least 1 MiB, and one new message. For a chunked body without `size`, only the first chunk is known
to fit.
