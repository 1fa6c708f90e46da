# The data of `84dff27` did not open

## Found by

A comparison of every serialized type with that of `84dff27`. No release had the bug.

## Symptom

A node refused a control log that `84dff27` had written, and that release's reports did not decode.

## Cause

Checkpoint 5 and report 2 gained fields while they still counted as unreleased. `Finish` entries of format 6 also gained an effect on the monthly totals,
which nodes with different checkpoints would have replayed differently. No fixture of `84dff27` existed.

## Fix

Checkpoint 6, report 3, log entries 7 and store 6 are new versions, and the earlier layouts are converted when they are read.

## Cost

`84dff27` refuses a data directory on which this build has started.

## Test

The module `release_84dff27` in `crates/hashfold/tests/upgrade`. Its fixture has 16 nodes, stripes, a waiver and an unfinished partitioned job.
`checkpoint-5.bin` pins the checkpoint's layout.
