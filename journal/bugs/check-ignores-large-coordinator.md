# `--execute-twice` failed for lack of a second large node, although the coordinator was one

## Found by

The independent test of jobs, on 84dff27.

## Symptom

The job failed with `only node 30, which executed the step, has the memory for it`.

## Cause

A busy coordinator ruled itself out as soon as one other worker was as large. A check must avoid that worker.

## Fix

A job that executes twice needs two such workers before its coordinator rules itself out.

## Cost

With only one, a step that fits nowhere fails a little later.

## Test

`dedicated_coordinator_checks_a_step_that_fits_on_one_other_node` in `crates/node/tests/cluster/limits/placement.rs`.
