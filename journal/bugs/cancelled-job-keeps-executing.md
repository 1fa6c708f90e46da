# A cancelled job with lazy steps kept executing for a minute

## Found by

The independent test of histories.

## Symptom

33,000 to 65,000 executions followed the cancellation.

## Cause

A cancellation descended one level for each message, and the waiters of each cancelled evaluation started it again.

## Fix

A worker ends the runs of a job that the control log shows as ended, and refuses new nested ones. Checks and arbitrations continue. Three executions follow the cancellation.

## Cost

A worker looks at its jobs twice a second.

## Test

`work_of_a_cancelled_job_ends_within_two_seconds_without_a_message`.
