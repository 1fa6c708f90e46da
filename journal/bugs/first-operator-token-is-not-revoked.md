# `token revoke` could not revoke the first operator token

## Found by

The independent test of the operator's tools.

## Symptom

The command said that the token was not found, and sent the secret in its URL. The token stayed valid.

## Cause

That token has 64 hexadecimal digits and no prefix, so the command took it for an ID.

## Fix

The argument is an ID only if `token list` has it. Otherwise it is hashed. `cluster status --cluster DIR` now uses
`HASHFOLD_TOKEN` too, so it still works after that revocation.

## Test

`the_first_operator_token_is_revoked_by_its_secret` in `crates/hashfold/tests/tenants.rs`.

## Cost

One more request.
