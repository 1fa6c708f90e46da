# The handle ABI allocated memory that no step had reserved

## Found by

The independent test of the service and its tenants.

## Symptom

A module of 233 bytes killed each worker in turn. It passed one buffer as thousands of arguments, or one handle 2^25 times to
`await_handles`.

## Cause

The sandbox reserved metered memory only at the next import call, which assumed that one call allocates little. Encodings,
the lists of an await and the host's index of objects were not counted at all.

## Fix

Each allocation reserves first. `Resources::allocate_unmetered_bytes` reserves the memory that the meter must not count,
because the meter sets limits and prices. An await passes each distinct thunk to the host once, and still creates a handle
for each item.

## Test

The tests in `crates/sandbox/tests/host_memory.rs` count the heap of an execution, compare it with the reservation, and
compare the result and usage with those of an execution without a budget.

## Cost

A step reserves 512 bytes more for each object that it stores, and a second copy of a tree or thunk while that is encoded. A
step that succeeded only by exceeding its node's budget needs more `--memory` to be verified. A thunk that one await repeats
counts once toward `thunk_count`.
