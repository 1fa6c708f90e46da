# A job can hang while two pairs of five nodes cannot reach each other

With the links between nodes 1 and 2 and nodes 3 and 4 cut, every node reaches a majority and stays up. A job with `--execute-twice`
finishes all 341 steps, and then waits for "three replicas of its results" until the test's timeout. It was found while testing
[the fix for checks](../bugs/worker-misses-some-peers.md), and it hangs with and without that fix. The cause was not traced.

`job_finishes_while_two_pairs_of_workers_miss_each_other` in `crates/node/tests/cluster/partial_partitions.rs` is the expected failure.
