# Two seeds that were replaced on new hosts could not reach each other

## Found by

The independent test of the operator's tools.

## Symptom

After a restart with unchanged `--seeds`, the two nodes kept dialling each other's old hosts.

## Cause

A seed's address outranked the one in the control log, and only an incoming connection corrected it.

## Fix

The transport keeps both addresses, and switches to the other after each failed attempt to connect.

## Test

`a_seed_that_is_outdated_gives_way_to_the_stored_address` in `crates/transport/tests/tls.rs`.

## Cost

While the two addresses differ, every second attempt goes to the wrong one.
