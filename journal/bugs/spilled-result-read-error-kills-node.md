# A read error under a spilled result kills the node

## Found by

Reading the code. A truncated file reproduces it.

## Symptom

The node ends with `SIGBUS` if the disk cannot read a large result that a step has written to a file.

## Cause

The result is a mapping of that file until the store has written it, and the kernel reports a failed page read as a signal.

## Fix

A handler replaces the whole mapping with zeros. Every reader verifies its copy of a mapped object already, so the result counts as
lost and is computed again. Any other `SIGBUS` goes to the previous handler.

## Test

[A result is no longer mapped](../writing-results.md), so a read error is no signal. `a_fault_at_any_disk_operation_is_an_abort` in
`crates/sandbox/tests/spilling.rs` injects one.

## Cost

None.
