# Steps of a cancelled job kept their slots for over 20 s

## Found by

The independent test of jobs.

## Symptom

After about every second cancellation, up to four of five slots stayed busy.

## Cause

A worker that had ended the run took steps of it from a peer that had not, and nothing ended the new run.

## Fix

A worker [ends the runs of ended jobs](cancelled-job-keeps-executing.md) by the control log. For other runs, one that first learns of a run by a handover asks its owner whether it
has ended. A list of ended runs would miss a worker that never got the `EndRun`.

## Cost

One call for each worker that joins a run by a handover.

## Test

`work_of_a_cancelled_job_ends_within_two_seconds_without_a_message`.
