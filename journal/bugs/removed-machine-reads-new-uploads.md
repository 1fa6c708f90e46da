# A removed machine rejoined with an empty directory

## Found by

The independent test of the operator's tools on c489607.

## Symptom

A machine was removed, and the operator's token in its credentials was revoked. It started with an empty data directory, became a voter, and received later uploads.

## Cause

Any node with the cluster's key could join at any index, and nothing asked whether an operator wanted a removed one back.

## Fix

An application carries the hash of the machine's `admin-token`. The leader admits it at a removed index only if that is an operator's token which is not
revoked. The leader checks this when it appends the entry, so a removal that ends meanwhile is not missed. The members of a cluster whose backup founded this one
also count as removed, and are exempt.

This stops an unchanged node that restarts by itself. Whoever controls the machine still has `ca-key.pem`, and can take another index. Only keys for each node would prevent that.

## Cost

A node that takes a removed index needs a current token.

## Test

`only_a_join_at_a_removed_index_needs_an_active_operator_token` in `crates/control/tests/cluster/membership.rs`.
