# Files that fit in memory failed on a full disk, or thrashed

## Found by

The independent test of results, before a release.

## Symptom

With `--memory 2GiB` and a disk of 450 MiB, a step with a temporary file of 500 MiB failed for lack of disk space. On a large disk, appending 900 MiB
to 900 files in turn took 36 CPU seconds. At ca8a570d, the first succeeded and the second took 2.

## Cause

A step's files got at most half of the memory for steps, and a full disk was an abort at once. Above that half, each small write read, hashed and wrote a chunk.

## Fix

The threshold may rise until the whole execution has 15/16 of the memory for steps, and a full disk raises it. It falls again when the linear memory
grows, so a raised threshold does not make a step too large for its node.

## Test

`files_that_fit_in_memory_need_no_disk_space`, `a_result_continues_in_memory_when_the_disk_fills` and `a_raised_threshold_yields_to_the_linear_memory`
in `crates/sandbox/tests/spilling.rs`.
