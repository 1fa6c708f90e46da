# `-` reopened `/dev/stdin`

## Found by

The independent test of the clients.

## Symptom

A graph on a socket could not be read, and a partly consumed file was read from its start.

## Cause

Opening `/dev/stdin` creates a new file description.

## Fix

Graphs and bundles are read from a duplicate of the descriptor that their path names.

## Test

`a_graph_on_standard_input_starts_at_its_offset_and_may_be_a_socket` in `crates/hashfold/tests/objects/destinations.rs`.

## Cost

A file on standard input is read like a pipe: a graph is always parsed, and a bundle is copied to a temporary file.
