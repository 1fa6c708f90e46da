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

`an_unreadable_spilled_result_fails_its_verification_and_not_the_process` in `crates/sandbox/src/standard_output.rs`.

## Cost

None.
