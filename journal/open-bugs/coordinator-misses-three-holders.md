# A job can hang while its coordinator cannot reach three of its peers

Seed 839 of the scenario `misses-some-peers` fails on b44077c. The coordinator misses three of its eight peers, so it stays up. Those
three hold the record of a tree that the job returns. `propose_results` must read that record, and is retried for as long as the links
are cut. A cluster needs seven nodes or more for this.

One fix was considered, but not built: a node that misses three peers could ask to be marked down. A cut between two groups of three
would then mark six of seven nodes down. A next attempt could hand the job to another node after repeated failures, or relay the read.

`node_that_misses_all_holders_of_a_record_reads_it_or_is_marked_down` in `crates/node/tests/cluster/partial_partitions.rs` shows the cause
as an expected failure.
