# `cluster up` stops healthy nodes after an interrupted removal

## Found by

The independent test of the operator's tools.

## Symptom

After an interrupted `cluster remove` whose node left anyway, `cluster up` waited 120 s for that node and then stopped the others.
`cluster up --nodes N` did the same if it reused the index and the data directory of a removed node.

## Cause

Only the end of `cluster remove` took the node out of `cluster.json`, and a start waited for every listed node.

## Fix

`GET /v1/cluster` lists `removed_nodes`. A start that waits for one of them, with an old data directory, stops it and takes it out of
`cluster.json`. Absence from the members would not do, since a new node is absent too. Added nodes skip indexes that have data.

## Test

`restart_omits_a_node_that_has_left_after_an_interrupted_removal` in `crates/hashfold/tests/cluster.rs`.

## Cost

None. The check needs a valid `admin-token` in the cluster's credentials.
