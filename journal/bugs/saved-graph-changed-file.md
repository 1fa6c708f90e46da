# A saved graph decoded a changed file with the old offsets

## Found by

The independent test of the clients and connectors.

## Symptom

`hashfold run` of a saved array graph gave values of neither the old nor the new file.

## Cause

`Graph.write_file` wrote each input as a bare path, without its version.

## Fix

It checks the versions, and makes the steps name each such file by its hash. A separate `file` line uploads it. After a change,
the graph reads the stored original, or is refused.

## Test

`python/tests/test_versions.py`: `test_saved_graph_never_reads_a_changed_file`.

## Cost

`write_file` reads every local input once.
