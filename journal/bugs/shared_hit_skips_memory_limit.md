# Another tenant's result answered a step whose exception objects exceeded `memory_bytes`

## Found by

The independent test of the engine.

## Symptom

A step that kept a million exception objects failed under `memory_bytes` of 4 MiB, and succeeded once another tenant had run
it with the default limits.

## Cause

The limiter counted the heap for exception objects, but the usage had only the exported memory. A record's required limits
come from the usage.

## Fix

The usage has the larger of the two, as the limiter does.

## Test

`recorded_memory_covers_retained_exceptions` in `crates/sandbox/tests/limits.rs`.

## Cost

None, since memory has no price. Records of earlier releases keep their lower figure, and no record covers `await_depth`,
`thunk_count` or `stack_bytes`.
