# A deletion removed the input of a job whose description was only in a pack

## Found by

A search for the mistake behind [removal-ignores-tree-with-lost-record](removal-ignores-tree-with-lost-record.md), which the independent
test of the core found.

## Symptom

In a cluster test, a finished job's description lost its copies while the disks were full. `delete` later removed the job's input.

## Cause

After one failed restoration, the description counted as lost for ever, so the job needed no inputs, and was indexed without them.

## Fix

A retained job with unexpired packs is unreadable until its description is restored. It stays unindexed, and a removal that reads it is
`unavailable`.

## Test

`a_job_is_not_indexed_without_a_description_that_its_packs_have` in `crates/node/tests/cluster/maintenance/lost_roots.rs`.

## Cost

Such a removal is `unavailable` until the restoration succeeds, the job is released, or its packs expire.
