# A long invalid name hung its job and took five times the node's memory

## Found by

The independent test of the engine.

## Symptom

A name of 220 MB in `create_tree` gave an error of 1.1 GB. The worker reached 5.3 GB, and retried the record's write without
end.

## Cause

Errors quoted and escaped whole names, and a step record took a diagnostic of any length.

## Fix

`quote_name` abbreviates a name to 256 bytes before escaping it. `rules::reduce` limits every engine's diagnostic to 10 KiB,
which holds a whole log and its message.

## Test

`long_invalid_name_fails_with_a_short_message` in `crates/sandbox/tests/host_memory.rs`.

## Cost

None. Diagnostics are never compared, so no outcome changes.
