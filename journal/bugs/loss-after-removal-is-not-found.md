# A lost object with an earlier tombstone was reported as not found

## Found by

The independent test of [final removals](../final-removals.md).

## Symptom

200 blobs were uploaded, deleted and uploaded again, and three of seven disks were replaced. Five then answered `not_found`
instead of `lost`, as in c489607.

## Cause

Only the record showed that an object was stored again after its tombstone, so `find_lost_grants` took it for deleted.

## Fix

`AddRegrants` logs that fact before a blob's upload is confirmed, and before any root is proposed. That covers uploads, inputs, trees,
descriptions and results. The row only selects between `lost` and `not_found`: it grants nothing and keeps nothing, and a later
tombstone voids it. An object that an earlier version stored again has no row until a client sends it or a job names it.

Three options were rejected without being built:

- Answering `lost` for every tombstone in a lost segment breaks the promise that a deleted object is not found.
- `AddUploads` would keep inputs and results beyond their jobs.
- Searching the roots at each miss reads every retained job for one `GET`, and cannot see into a lost tree.

## Test

`crates/node/tests/cluster/maintenance/lost_grants.rs`: `an_object_that_was_sent_after_its_deletion_is_lost_until_its_next_deletion`
and `a_result_that_was_returned_after_its_release_is_lost_until_its_next_release`.

## Cost

A request that stores removed objects again takes one more commit for each 65,536 of them, and each gets one permanent row. A tenant
with removals reads one more local row for each object of an upload or a root. Neither was timed.
