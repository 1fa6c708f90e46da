# A step whose result fit on no disk was executed without end

## Found by

The independent check of the fixes for full disks and large steps. [The wait for a large
worker](large-worker-with-full-disk-fails-job.md) exposed it.

## Symptom

A step needed the memory of the one large node, and its result exceeded that node's disk. The node executed it every 3 s, and the job
did not end. With a single worker, that also happened before this fix.

## Cause

There were two. A run gave up only when every worker had reported a full disk, which the small ones never do. And the full worker
refused the coordinator's next call before a large step had ended, so it was no longer the step's assignee, and its report was ignored.

## Fix

A report of a full disk counts from any worker, and the step avoids that worker. If small workers have refused the step, a large one's repeated report ends it after the
usual 15 s.

## Test

`step_is_aborted_if_its_result_never_fits_on_the_larger_worker` and
`full_disk_counts_although_the_worker_has_lost_the_step_by_a_refusal` in `crates/scheduler/src/progress/tests/larger_workers.rs`.

## Cost

Such a step fails although a second large worker, which is paused for over 15 s, might have the space.
