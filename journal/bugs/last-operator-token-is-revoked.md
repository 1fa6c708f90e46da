# Two concurrent revocations removed the last operator token

## Found by

The independent test of the service's interfaces.

## Symptom

Both revocations succeeded, and nobody could manage the cluster again.

## Cause

The gateway looked for another operator token before it proposed `RevokeToken`. The limit of 10,000 tokens was checked
in the same way.

## Fix

The log rejects `RevokeToken` for the last operator token in entries of format 4, and `ExpectTokenCapacity` guards a
creation. The gateway's own checks are gone.

## Test

`crates/node/tests/cluster/tokens.rs`: `concurrent_revocations_leave_an_operator_token` and
`concurrent_creations_do_not_exceed_the_limit_of_tokens`.

## Cost

Every node scans the tokens for each revocation, and for each creation by a tenant's admin.
