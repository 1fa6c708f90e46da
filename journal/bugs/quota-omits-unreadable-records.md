# The stored bytes omitted the records of damaged tables and absent holders

## Found by

The simulation, in seeds 31001547, 31003705 and 31004477 on b44077c.

## Symptom

Uploads exceeded a quota although they were not concurrent, and `storage` would have printed too small a total.

## Cause

A node summed its segments although it knew that its table had lost data. And if all three holders of a segment were absent, the
segment counted as empty.

## Fix

The measurement is repeated with the damaged node excluded from summing. It is `unavailable` while three nodes are absent or incomplete
and may have all replicas of a segment.

## Test

The two tests `stored_bytes_are_...` in `crates/replication/src/tests/records/absence.rs`.

## Cost

While all holders of a segment are down and not repaired, `storage` is `unavailable`. So are the uploads and the descriptions of over
4 KiB of tenants that have a storage quota.
