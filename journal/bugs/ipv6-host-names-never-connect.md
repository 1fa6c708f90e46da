# A cluster whose host names had only IPv6 addresses never formed

## Found by

The independent test of the operator's tools.

## Symptom

Every connection was refused, and the log said only "not yet admitted".

## Cause

A node listened on `0.0.0.0` for any name, and on `::` only for an IPv6 literal.

## Fix

The node resolves its own name, and listens on `::` if it has only IPv6 addresses. Always listening on both would have opened
ports that an IPv4 firewall does not cover.

## Test

`a_name_with_only_ipv6_addresses_listens_on_ipv6` in `crates/hashfold/src/node_command/configuration.rs`. The original script,
with its own network namespace and hosts file, passes too.

## Cost

One lookup at the start, unless `--listen` is given.
