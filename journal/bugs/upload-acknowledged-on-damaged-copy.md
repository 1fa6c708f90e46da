# An upload or a result was acknowledged on a damaged copy

## Found by

The independent test of the core's remaining leads.

## Symptom

After one byte of a replica was flipped, a second `put` of the same bytes, or a job that computed them, succeeded. The object was
unreadable once the two other holders failed.

## Cause

The store skipped an object that its index listed, without reading it. A handoff dropped an intact copy on the same evidence.

## Fix

`insert_durable` and `promote_objects` verify an existing copy, and replace a damaged one. The index alone answers only for the copies
that a streamed upload has just written, and in repair's comparisons, which acknowledge and drop nothing.

## Test

The first four tests in `crates/replication/src/tests/intact_copies.rs`: an upload, a skipped upload, a result and a handoff.

## Cost

Storing an object again reads it once on each holder, and so does a handoff. With up to six voters, so does the acceptance of a job for
its input trees, and for all its inputs once a disk has been replaced.
