# `--execute-twice` and `verify` checked a step on its own executor

## Found by

The independent test of the engine.

## Symptom

With no other usable worker, a faulty node confirmed its own wrong results.

## Cause

The executor was only one of the step's excluded nodes, and the planner prefers an excluded node to none. Nothing
compared the checker with the executor when the report arrived.

## Fix

A pending check has forbidden nodes, apart from the exclusions that other failures add and clear. The coordinator
accepts no report of such a node as the check, and plans no check for which no worker is allowed. A job waits for a
member that could execute it, and says so in `waiting_for`. `verify` fails after 20 s, and both fail at once if there is
no such member. An aborted check now also fails the settled outputs that depend on its step.

A cluster with a single member still repeats its own executions. It has no other node by construction, no promise covers
it, and refusing would stop `verify` in every development cluster. It [says so](single-node-check-is-silent.md).

## Test

`crates/node/tests/cluster/check_placement.rs`: `check_waits_for_another_worker_than_the_executor` and
`check_that_no_other_member_can_execute_fails_the_outputs_that_need_it`.

## Cost

A job with `--execute-twice` needs two live nodes with slots.
