# A job that crashed its nodes did so again at once

## Found by

The review of the scripts that exhaust a node's memory.

## Symptom

Such a job moved from node to node, and crashed each again after its restart, so the cluster served nobody.

## Cause

Neither jobs nor steps had a backoff.

## Fix

From its third failed coordinator on, a job waits before it is loaded. A restarted node proposes `RestartJob` for the jobs
that it still has, so that a crash of all nodes counts too. A run suspends its planning once a step has been lost with three
workers that had answered since its previous loss. Both delays double up to 64 s. A cancelled job that keeps crashing its
coordinator ends unbilled once its delay exceeds 30 s.

## Test

`job_that_crashes_its_workers_backs_off_and_can_be_cancelled` and `job_finishes_after_many_power_failures` in
`crates/node/tests/cluster/crash_loops.rs`, and `crates/scheduler/src/progress/tests/worker_losses.rs`.

## Cost

A new command. Any job that loses many coordinators waits for up to 64 s after each. The culprit still crashes nodes about
once a minute until it is cancelled, and those need a supervisor.
