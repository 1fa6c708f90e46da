# A step never failed if other data had taken most of every disk

## Found by

The independent test of the core.

## Symptom

Five nodes had file systems of 256 MiB, with 140 MiB of other data on each. A step with a result of 150 MB was still `running` after
720 s, although it should fail after 5 minutes. A job with `execute_twice` took 39 to 106 s to fail on full disks.

## Cause

Each worker counts the 5 minutes from its own failed executions. It reports `Unable` until then, and `DiskFull` afterwards. The step
fails once every worker has reported `DiskFull` or refuses steps. So it must keep returning to every worker, and it did not:

- Once every worker was excluded for the step, the planner always chose the same one: in a test, for 1,196 of 1,200 executions.
- If a full worker's refusal took the step from it, its later `Unable` was ignored, and the worker was not excluded.
- That refusal counted as a lost worker, so the delay before the next plan doubled up to 64 s.

## Fix

- When no worker remains for a step, its oldest exclusion is lifted, so the step rotates. After `Unable`, it first waits for 1 s.
- A late `Unable` from a worker that refuses steps for a full disk excludes that worker.
- After a refusal for a full disk, the delay stays at 2 s.
- A worker with less than one and a half reserves never reports `DiskFull`, and the step may now leave it before it refuses a call.
  Its `Unable` therefore counts from 5 minutes after the step's first `DiskFull`. Without any `DiskFull`, the step waits as before.

In a debug build, the first job now fails after 318 s, and the second after 38 s in three of three runs. Both times are from the
submission. The second includes filling the disks, and is still above the 22 s that a release build took without `execute_twice`.

## Test

`step_fails_after_five_minutes_if_other_files_fill_most_of_every_disk` in `crates/node/tests/cluster/limits/memory.rs`, and the four
tests in `crates/scheduler/src/progress/tests/full_disks.rs`. All five fail without the fix.

## Cost

A step that waits for space is executed again after 1 or 2 s instead of up to 64 s. The five nodes above used 0.17 cores together, against
0.05 in a release build before. A step that every worker has returned as `Unable` for another reason also waits 1 s for each retry.

A worker counts at most 60 s between two of its failures. If one rotation takes longer, the step fails only after six rotations.
