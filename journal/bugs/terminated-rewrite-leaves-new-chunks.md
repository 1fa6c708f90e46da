# `SIGTERM` before a commit left chunks that a later template adopted

## Found by

The independent test of the clients.

## Symptom

`SIGTERM` ended a `to_zarr(mode="w")` to a bucket that added a variable. A later template of that variable read the uncommitted values
instead of NaN.

## Cause

Chunks under new keys are written before the commit, and the signal's default action runs no undo.

## Fix

While the main thread writes to a bucket, a termination signal without a handler raises `SystemExit`. The write is undone as after
Ctrl-C, and the signal is then delivered. `SIGKILL`, a write in another thread, or a request of the client that is still in flight can
still leave such chunks.

## Test

`test_termination_before_the_commit_leaves_no_chunks` in `python/tests/test_output.py`.

## Cost

The process ends only after the undo, which first waits up to 18 s if the nodes were writing. After that wait, a second signal ends it
at once.
