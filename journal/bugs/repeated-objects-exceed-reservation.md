# A step that stored many equal objects no longer verified

## Found by

The independent test of the engine's fixes.

## Symptom

A million calls of `create_blob` with 256 distinct contents exceeded a budget of 576 MiB, although the node needed 230
MiB.

## Cause

The new reservation of host memory counted 512 bytes for every call.

## Fix

A repeated object reserves 128 bytes.

## Test

`crates/sandbox/tests/host_memory.rs`: `repeated_object_reserves_its_overhead_once`.

## Cost

An execution keeps a set of the hashes that it has stored.
