# Clean restarts counted as a job's failures, and left it idle on a healthy cluster

## Found by

Finding 9 of the design review, and the independent test of the open leads, on 84dff27.

## Symptom

After nine clean restarts of the cluster, a job waited for a minute, since "its coordinator has failed 9 times".

## Cause

The job's epoch is a fencing token, and also served as its failure count.

## Fix

The log lists the epochs that ended without a failure, and the backoff and the decision to partition count only the others. No entry can be committed while a whole cluster stops.
So a node that gets SIGTERM writes its jobs and their epochs to `clean-stops.log`, and proposes `RecordCleanStop` after its next start. Until then that one epoch counts as a failure.

Progress does not reset the count, since a job that crashes its nodes may finish a few steps each time.

## Cost

A new log command and file, and a few syncs at the stop of a node that coordinates jobs.

## Test

`clean_restarts_do_not_delay_a_job` in `crates/node/tests/cluster/crash_loops.rs`.
