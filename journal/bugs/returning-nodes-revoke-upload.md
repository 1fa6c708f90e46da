# Returning nodes revoked a confirmed upload

**Symptom.** After an unnoticed rollback, nodes returned with an earlier deletion, and their log prevailed. A later upload of that object was `not_found`, and its bytes were collected.

**Cause.** The upload's epoch came from the lost entries, and was compared with a tombstone of the other log.

**Fix.** Nothing is collected after a divergence, and such uploads are reported as `lost`, [until a tenant or the operator decides](../diverged-logs.md).

**Test.** The tests with a `DisputeCase` in `crates/node/tests/cluster/rollbacks.rs`, and `operator_restores_the_uploads_that_a_returning_node_has_revoked`.
