# Uploads failed while the tenant's accountant reached only the leader

## Found by

The independent test of the core.

## Symptom

Three of eight tenants with a storage quota got 503 through every node for 100 s.

## Cause

The accountant is the first holder that is up.

## Fix

As for [the coordinator](coordinator_reaches_only_leader.md): the node has itself marked down. Falling back to the next
holder was rejected, because two accountants could each admit the whole quota.

## Test

`storage_is_reserved_while_its_accountant_reaches_only_the_leader` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

Those uploads are unavailable until the node is down. If the accountant misses only a minority, they stay unavailable through
those nodes.
