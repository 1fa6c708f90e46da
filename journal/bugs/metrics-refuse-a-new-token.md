# `GET /metrics` refused a token that had just been created

## Found by

`metrics_count_work_and_outlast_the_majority`, which failed once on a busy machine.

## Symptom

A node answered 401 directly after `token create` had returned.

## Cause

The route must work without a majority, so it read only the node's own state. That state can lack the latest log entry.

## Fix

A token that the node does not know takes the path of every other route, which waits for a read barrier.

## Test

`a_node_that_is_behind_does_not_refuse_a_new_token_for_metrics` in `crates/hashfold/tests/monitoring.rs`.

## Cost

An unknown or revoked token costs a round trip to the leader, or 10 s just after the majority is lost.
A node that is not ready answers it with 503 instead of 401.
