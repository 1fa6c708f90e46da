# The copies of deleted objects blocked `cluster remove`

## Found by

The independent test of the core.

## Symptom

Objects were deleted just before three nodes became unrepaired. The removal of another, healthy node then waited until one of them
returned.

## Cause

A copy is collected only after a conclusive search. A repair copies an uncollected one like any other on its last retry, but a handoff
had no retries.

## Fix

A draining node retries its revoked copies as a repair does, and then hands them to their holders under the usual rule for drops.

## Test

`a_drain_ends_although_revoked_copies_cannot_be_collected` in `crates/replication/src/tests/collection.rs`.

## Cost

Such a drain takes about 13 s longer than one without revoked copies. The copies that it hands over can stay on their new holders until
the sweep.
