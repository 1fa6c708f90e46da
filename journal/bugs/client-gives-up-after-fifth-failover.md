# A waiting client gave up during a rolling restart

## Found by

The independent test of the clients.

## Symptom

`run_graph` raised `UnavailableError` at the fifth restart of its node, although four nodes always served.

## Cause

Only a reply restarts the retry timeout of 30 s, and a long poll of 30 s never ended between two restarts.

## Fix

A long poll lasts a tenth of the retry timeout.

## Test

`a_long_poll_ends_well_within_the_retry_timeout` in `crates/client/tests/faulty_nodes.rs`.

## Cost

A waiting client sends a request every 3 s.
