# `/metrics` answered 503 during a move or a restore

## Found by

The independent test of the operator's tools.

## Symptom

A node that waited for its move or its restore refused a valid token's scrape, so `hashfold_ready 0` was never seen.

## Cause

Only a member applies its log, so the node knew no token.

## Fix

Such a node derives the tokens from its log file, without changing its table. Only `/metrics` uses them. A node without a log still has no token to check.

## Cost

It decodes its log once more.

## Test

`a_node_that_waits_for_its_move_or_its_restore_knows_its_tokens` in `crates/control/tests/cluster/restores.rs`.
