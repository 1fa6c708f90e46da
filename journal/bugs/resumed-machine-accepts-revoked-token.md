# A lease outlasted a system suspend (KB14)

## Found by

The review of assumptions, and the independent test of the core.

## Symptom

For up to 8 s after a suspend, a node accepted a token that was revoked meanwhile.

## Cause

Leases use `CLOCK_MONOTONIC`, which stops during a suspend.

## Fix

Each test of the lease compares that clock with `CLOCK_BOOTTIME`. If their difference has grown by 100 ms, every lease
that began earlier is void.

## Test

`crates/node/tests/cluster/suspension.rs`: `resumed_node_has_no_lease_until_it_hears_from_the_leader`.

## Cost

Two more clock readings for each test of the lease.
