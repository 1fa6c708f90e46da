# After a restore, lost packs blocked a job, the operator and every release

## Found by

The independent tests of the operator's tools and of the leads, and the review of the design. The scripts `restored-job-waits-for-undecodable-packs` and `undecodable-pack-blocks-removals` show the same cause.

## Symptom

A job whose packs were not in the backup never ended, and `ok-to-stop` never said yes. With a finished job, its tenant's releases were `unavailable` until the packs expired.

## Cause

An unreadable pack always counted as unavailable, because packs survive any minority. A restore needs no majority.

## Fix

The archive proves a pack lost if every member answers, and no encoding has enough fragments. A member that the restore has left without a machine counts as a lost disk.
A lost manifest covers nothing, and a lost pack restores nothing without failing. An unfinished job gives up an input only if the log also shows that its coverage is invalid,
which only a restore causes.

The proof is not logged, because a late copy can make the pack decodable again. So while a node is down, the releases are `unavailable` as before.

## Cost

One further query of all nodes after a failed decoding.

## Test

`a_job_whose_packs_a_restore_has_lost_ends_and_blocks_nothing` in `crates/node/tests/cluster/restored_histories.rs`.
