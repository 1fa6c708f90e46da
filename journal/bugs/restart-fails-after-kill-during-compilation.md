# A node that was killed while it started a compiler failed its restart

## Found by

The independent test of CI's intermittent failures.

## Symptom

An immediate restart exited with `data directory is in use by another process` or `Address already in use`.

## Cause

A child has its parent's descriptors until its `exec`. If the node was killed in that interval, the child kept the store's lock and both listeners.

## Fix

The compiler is started from a thread that first gives up all but the standard descriptors, with `close_range` and `CLOSE_RANGE_UNSHARE`. Waiting for
the lock at the start would not suffice, because the child's listener also accepts connections and resets them. Linux before 5.9 lacks the call, and keeps the bug.

## Cost

One more thread for each compilation.

## Test

`process_never_has_its_parents_descriptors` in `crates/sandbox/tests/compiler_process.rs`.
