# Results of `build_graph(a, b)` were executed again on download

## Found by

The independent test of the clients and connectors.

## Symptom

Computing each object after the graph had run read all files again.

## Cause

The graph merged the objects' reductions into shared steps, which have other hashes.

## Fix

Each object gets the steps that it gets alone.

## Test

`python/tests/test_edge_cases.py`: `test_objects_of_a_built_graph_are_not_executed_again`.

## Cost

Separate objects no longer share a pass over the files. The variables of one `Dataset` still do.
