# `verify`, `eval`, `receipt` and `export` hung on a node without peers

## Found by

The independent test of the clients.

## Symptom

The commands still waited after 120 s, although the client had a healthy endpoint.

## Cause

Their requests wait for a job or a check without a timeout, and the node still answered the client's probes.

## Fix

A request for a computation ends with 503 once its node has not been ready for 10 s.

## Test

`a_node_that_loses_its_peers_ends_its_evaluations_as_unavailable` in `crates/node/tests/cluster/verification.rs`.

## Cost

A verification starts again after a loss of the majority for over 10 s.
