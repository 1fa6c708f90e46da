# The replacement of a hung node never served

## Found by

The independent test of the operator's tools.

## Symptom

The replacement was admitted, and stayed a learner that was down.

## Cause

A new address left open connections in place, so the leader kept sending heartbeats to the hung process.

## Fix

A later incarnation at another address closes the connections to its predecessor.

## Test

`a_replaced_disk_loses_its_connections_and_cannot_take_the_address_back` in `crates/transport/tests/tls.rs`, and
`a_hung_machine_is_replaced_and_stays_out_when_it_resumes` in `crates/hashfold/tests/membership.rs`.

## Cost

None.
