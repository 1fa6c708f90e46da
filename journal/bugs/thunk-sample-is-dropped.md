# The sampled check of a thunk was dropped when its awaiting node stopped (KB11)

## Found by

It was a documented limit, which [the first fix of KB11](sampled-check-is-dropped.md) left.

## Symptom

At a check rate of 1, only 97 of 100 awaited thunks were checked after one worker had crashed.

## Cause

The node that awaits a thunk keeps its sample in memory, and only the loss of the job's coordinator was noticed.

## Fix

The job's note in the control log now lasts until each node that used thunks for one of its steps says that its sample has ended. If
such a node is down, or its process is younger than the job, those steps are checked, which finds and samples their thunks again. A
node that takes over the job or its sample does the same from the records. [Deeper thunks](../nested-thunk-samples.md)
were covered later.

## Test

`crates/node/tests/cluster/sampled_checks.rs`: `thunks_that_a_stopped_worker_awaited_are_still_sampled`.

## Cost

A job with thunks always has a note, which takes one more log entry, and sends a new request to its awaiting nodes every 2 s until
they have finished. After a node's restart, all the job's steps that used thunks there are executed again, even if their samples had
ended. After a takeover, the job's age comes from the wall clock, so a wrong clock can hide a restart.
