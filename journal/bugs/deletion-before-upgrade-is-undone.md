# Objects that were deleted before the upgrade returned when three nodes were down

## Found by

The independent test of the operator's tools.

## Symptom

A tenant deleted the inputs of a cancelled job under e766293. After the upgrade, with three of seven nodes down, some could be
downloaded again, and stayed readable.

## Cause

A deletion of store format 1 has no tombstone. While the object's record was out of reach, nothing showed it, and the job's packs
restored the object.

## Fix

If a tenant has made such a deletion, the packs of its ended jobs of that format restore only what no deletion can have taken: an
object with a valid grant, or an input of a published output. If all inputs of the job are such, their trees' entries are restored
too.

## Test

`packs_restore_only_those_inputs_that_no_deletion_of_format_1_can_have_taken` in `crates/node/tests/cluster/restoration.rs`.

## Cost

Until those packs expire, a restoration reads the job's description. For a job that also has other inputs, they do not restore
those inputs, or the entries of any tree, without a record.
