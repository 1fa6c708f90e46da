# A step that awaited a thunk of more than 1 GiB never ended

## Found by

The independent test of the engine.

## Symptom

A procedure awaited an application with an argument of 1.1 GB, and its job stayed `running`.

## Cause

The nested run's assignment exceeded the transport's limit, and was retried without end. Evaluating a thunk also copies it
about six times, outside any reservation.

## Fix

A step that does not fit in an assignment is aborted. Before it decodes the thunks of an await or a tail call, a node checks
that six times their total fits in `graph_memory_bytes`.

## Test

`thunk_that_a_node_cannot_hold_aborts_the_step_that_awaits_or_returns_it` in `crates/node/tests/cluster/limits/sizes.rs`, and
`step_that_exceeds_a_message_alone_is_aborted_and_others_are_assigned` in `crates/scheduler/src/progress/tests/sizes.rs`.

## Cost

A node with 6 GiB now aborts a step that awaits more than 0.65 GB of thunks. The check is no reservation, so several such
steps at once can still exceed `--memory`.
