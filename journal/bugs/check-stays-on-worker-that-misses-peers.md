# A check stayed on a worker that could not reach its input

## Found by

The independent check of the scheduler's fixes.

## Symptom

With one follower cut off from two others, about 2% of the jobs with `--execute-twice` never ended.

## Cause

[The earlier fix](worker-misses-some-peers.md) moved such a check to the next allowed node. If that was the module's compiler, which a
check avoids, the plan ignored the move, and the next miss chose the same node.

## Fix

The check no longer avoids the node to which it moves. A check never uses shared code, so the compiler may run it.

## Test

`check_that_keeps_missing_an_object_also_tries_the_node_that_it_avoids` in `crates/scheduler/src/progress/tests/misses.rs`.

## Cost

None.
