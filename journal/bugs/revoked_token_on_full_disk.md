# A node that could not apply a revocation accepted the token after it had returned

## Found by

The independent history check.

## Symptom

A reachable node with a full disk answered a revoked token for another 4 s.

## Cause

The revocation asked the members that were up to catch up, and ignored failures. A node that is behind keeps its lease
for 8 s.

## Fix

A revocation and a change of quotas wait as a determinism fault does: until the leader has seen every member apply the
entry, or until every older lease has expired. The separate request to catch up is gone.

## Test

`crates/node/tests/cluster/tokens.rs`: `node_that_cannot_apply_a_revocation_refuses_the_token_once_it_has_returned`.

## Cost

Both commands take 8.8 s while any member is down or behind, and otherwise wait for two heartbeats.
