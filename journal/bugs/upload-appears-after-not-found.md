# A failed upload appeared after a deletion had answered "not found"

## Found by

Simulation seed 24001141, on a7966a4. Seed 31016767 on 7084543, with the changes of 7963fb7, 391e413 and 26727bf, showed it too, and
passes once this fix is added.

## Symptom

Two of five disks failed during an upload, which was not acknowledged. A deletion 15 s later got `not_found`, and the object had a
valid grant afterwards.

## Cause

The deletion proved only that no acknowledged record existed, and wrote no tombstone. A record on the two silent nodes stayed valid.
That handoff was not traced in the seed.

## Fix

While a member is down or unreachable, a deletion gives absent hashes a tombstone too, unless their records were lost and a pack may
restore them. The first attempt considered only the candidates of a search, but a node that is down is none once it is repaired.

## Test

`a_failed_upload_does_not_appear_after_a_deletion_has_found_nothing` in `crates/node/tests/cluster/delayed_deletion.rs`.

## Cost

A permanent entry for each unknown hash that is deleted while a member is down.
