# After two takeovers of a partitioned job, every node that took it over aborted

## Found by

The independent test of the open leads, on 84dff27.

## Symptom

Three or four nodes aborted in turn with `a step with an outcome must stay with the root`.

## Cause

The first successor continued the `RunId` without partitions, while paused owners kept the layout. The next one received that layout, and also replays of steps
that it gives to other partitions.

## Fix

[A `RunId` keeps its layout, and replays are checked against it](stale-owner-aborts-coordinator.md).

## Cost

None beyond that fix's.

## Test

`a_partitioned_job_survives_a_takeover_without_its_layout` in `crates/simulation/tests/seeds/scripts.rs`.
