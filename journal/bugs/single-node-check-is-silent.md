# A cluster of one node confirmed its own results without saying so

## Found by

A review of the fix for checks on the same node.

## Symptom

`verify` and `--execute-twice` succeeded as if a second node had agreed.

## Cause

A cluster of one node has no other, and is exempt from the rule.

## Fix

It still repeats the execution, since the documented commands must work in a development cluster. The command line
prints a warning, and the HTTP response has `Hashfold-Check: same-node`. The Python package, which the first fix missed, issues the
same warning.

## Test

`crates/hashfold/tests/execution_guards.rs`: `a_cluster_of_one_node_says_that_it_checks_its_own_executions`.
`python/tests/test_graphs.py`: `test_cluster_of_one_node_warns_about_its_checks`.

## Cost

One more request for each such command.
