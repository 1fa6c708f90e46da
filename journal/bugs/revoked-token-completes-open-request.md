# A revoked admin token could still create a new admin token

## Found by

The independent test of the service's interfaces.

## Symptom

A request whose headers preceded a revocation took effect with a body that was sent after it.

## Cause

The gateway identified the caller once, before it read the body, and no command named the token that issued it.

## Fix

The middleware that every authenticated route passes checks the token again when the body ends, under the lease or a
read barrier, and fails the body otherwise. It checks once more before it returns a response, which covers requests that
wait. Administrative commands also follow an `ExpectToken` in their batch, so the log itself rejects them after the
revocation.

Dropping the handler at the moment of the revocation was rejected. A node that is cut off never learns of it, and a
token that revokes itself would get 401.

## Test

`crates/node/tests/cluster/tokens.rs`: `request_whose_body_ends_after_a_revocation_has_no_effect`.

## Cost

Two more hashes of the token for each request, and one new command. A response that is already streaming is not
interrupted.
