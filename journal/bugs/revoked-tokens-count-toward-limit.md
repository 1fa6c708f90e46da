# Revoked tokens counted toward a tenant's limit for good

## Found by

A review of the code.

## Symptom

After 10,000 rotations, a tenant could create no token.

## Cause

The limit bounded the state, which keeps revoked tokens.

## Fix

In log entries of format 5, only active tokens count, and a tenant keeps its 10,000 newest revoked ones.

## Test

`revoked_tokens_leave_the_limit_and_only_the_newest_are_kept` in `crates/node/tests/cluster/tokens.rs`.

## Cost

A tenant's tokens can take twice as much of the state.
