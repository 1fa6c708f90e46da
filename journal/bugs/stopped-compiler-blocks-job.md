# A paused compiler process kept a job from finishing

## Found by

The independent test of the core.

## Symptom

After `SIGSTOP` to one compiler process, its job stayed at 39 of 40 steps.

## Cause

The node waited for the process without a deadline, and the process enforces its own limit of CPU time.

## Fix

The process writes a heartbeat whenever its compiler threads have used another millisecond. After 15 s without one the node
kills it, and the step is retried. A limit on wall time was rejected, since a busy machine would exceed it.

## Test

`stopped_process_is_killed_and_retried` in `crates/sandbox/tests/compiler_process.rs`.

## Cost

One more thread for each compilation.
