# Concurrent removals discarded the packs of finished jobs

## Found by

The second independent test of the operator's tools.

## Symptom

Seven old nodes were removed together after seven new ones had joined. A minority's loss then destroyed inputs of an accepted job.

## Cause

A node counted as drained whatever fragments it had, and the refill started only after the removal, when too few were left.

## Fix

The voters that stay rebuild the fragments among themselves as soon as a node drains, and a draining node marks itself only after they have.

## Test

`the_packs_of_a_finished_job_survive_the_removal_of_all_their_nodes` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

A removal from more than seven voters waits for the refill.
