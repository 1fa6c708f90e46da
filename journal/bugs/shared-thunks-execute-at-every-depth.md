# A thunk was evaluated once for each depth and node

## Found by

The independent test of limits.

## Symptom

f(100) of a memoized recursion took 38,297 executions, and f(600) failed for lack of memory.

## Cause

A running thunk has no record. Only the awaits of one node at one depth waited for one another, since the depth kept a procedure that awaits itself from a deadlock.

## Fix

One node is the *registry* of a job's awaits. A nested await registers its list of thunks there, or waits for the evaluation that has it, and then finds memo hits.
The registry has all waits, so it refuses one that would close a cycle, and that await proceeds as before. f(600) takes 2,375 executions, and a recursion without shared thunks 1,794.

A wait only saves work, so every doubt ends it:

- The registry asks every 5 s whether its evaluations still run.
- An await whose registry is unreachable moves to another one, under new keys.
- An await that must wait for memory unregisters itself and its ancestors, since a deeper one may hold that memory and wait for them.

A waiter evaluates at its own depth after an abort. So a wait exempts a path from `await_depth` only as a memo hit does.

| option | verdict |
| --- | --- |
| A home node for each thunk | Finding a cycle takes a message for each ancestor, which is quadratic. |
| Wait only for a deeper evaluation | It needs no search, but the first one to arrive is the shallowest. |
| End waits by a timeout | The copies double with each timeout while a long leaf runs. |

## Cost

A nested await costs one more call and one message, all to one node for a job. The awaits of described steps cost nothing. A thunk that two different lists name
can still start twice, but its own awaits are shared.

## Test

`crates/node/tests/cluster/shared_awaits.rs`, and the unit tests of `crates/node/src/worker/await_registry.rs`.
