# A job never ended if a check had no disk space

## Found by

The independent check of the fixes for full disks.

## Symptom

Two jobs with `execute_twice` were still `running` after 150 s on five nodes. One had a result of 300 MB that fitted only on its
executor's disk. The other had 2 GB of live intermediates on disks of 256 MiB, and kept them all full.

## Cause

A step is aborted once every worker has reported a full disk or refuses steps. A step's executor never gets its check, so it did neither.
And if a full worker's refusal took a check from it before its report arrived, the report was ignored, because the step had settled.

## Fix

Only the workers that may execute the check count, and a late report counts for a pending check. A check starts without the failures of
the step's first execution, so that it has its own 15 s.

## Test

`check_fails_only_if_its_result_fits_on_no_second_disk` in `crates/node/tests/cluster/limits/memory.rs`, and
the two tests of checks in `crates/scheduler/src/progress/tests/larger_workers.rs`.

## Cost

A check that fits on no other worker now ends instead of waiting for space: the job or `verify` fails with the message about disk space,
and a sampled check is omitted. The second job failed after 39 to 106 s in five runs of a debug build, and after 38 s with
[a later fix](step-on-reduced-disks-never-fails.md). On 437c4ec, the first job succeeded.
