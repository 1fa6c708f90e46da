# One lookup or one graph exhausted a node's memory

## Found by

The independent test of the service and its tenants.

## Symptom

A lookup that named a failed selection 1,000 times, or a binary graph of 510 MB with 170 million limits, killed a node with 4
GiB.

## Cause

The selection's error had 4 MB, and the lookup copied it for each hash. The limit on a decoded graph covered only objects,
literals and operations, and a job of any size was admitted.

## Fix

A lookup reads each record once, and abbreviates the diagnostics of earlier releases. Before it decodes a client's graph or
delta, a node measures all tables, adds its own state for each step, output, object and edge, and refuses a total above
`graph_memory_bytes`. Stored descriptions and their evaluations keep the earlier rules, so accepted jobs finish and old
results can be verified.

## Test

`graph_that_would_exhaust_its_node_is_refused_by_every_request` and
`admitted_graph_is_still_evaluated_and_verified_under_a_lower_memory_limit` in `crates/node/tests/cluster/limits/sizes.rs`,
and `crates/model/tests/graph_size.rs`.

## Cost

A submission takes one more pass over its encoding. A node with 4 GiB refuses graphs of more than about 3 million steps. The
estimate covers the coordinator alone: one node that also executed a chain of 500,000 selections took 7.9 kB for each.
