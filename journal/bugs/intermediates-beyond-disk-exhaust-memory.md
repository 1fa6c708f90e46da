# Intermediates that exceed the disk exhaust the memory

## Found by

The independent test of the service's limits (KB28), and reading the code for step records.

## Symptom

A worker with 512 MiB of memory and a disk of 128 MiB was killed by 100 live results of 10 MB. Without a memory limit, it refused
every tenant's steps for as long as the job existed, and the job said that it waited for replicas.

## Cause

A pinned object that the disk refused stayed in memory, and the steps in the worker's queue kept adding more. A coordinator could
not tell a full worker from one that was down. A result that fit in no file was retried for ever, and step records could take the
disk's last byte.

## Fix

`try_insert_pinned` refuses a result beyond the memory cache while the disk fails, and the step goes to another node. A worker says
why it refuses an assignment, and whether the job is its largest occupant and can free nothing. If every worker has refused for 15 s
and one names the job, its remaining steps are aborted. So is a step whose result has fit on no worker for 15 s. Other jobs wait, and
say for what. A replica refuses new step records below half of its reserve.

## Test

`limits::memory` in the node's cluster tests.

## Cost

A job fails that would have succeeded if space had been freed later. Other jobs can wait about 20 s for a full worker. The reply to
`Assign` has a new layout.
