# No job was released or expired while any three nodes were down

## Found by

The independent test of the leads in the core.

## Symptom

After three of nine nodes had failed in turn, every release got 503 and no job expired, although repair had ended.

## Cause

Every node that was down counted against a proof of absence, whenever it had failed. One undecided object failed the whole
release.

## Fix

A node that was down at the last confirmation of the placement is no candidate, and no write counts it. If an object is undecided,
the job is released without its objects, and their removal is repeated in the background. The request still reports `unavailable`
then.

## Test

The simulation's scenario `successive-failures`, and `jobs_are_released_after_three_nodes_have_failed_in_turn` and
`a_job_is_released_while_three_nodes_are_down_and_its_results_are_removed_later` in `crates/node/tests/cluster/absence.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
