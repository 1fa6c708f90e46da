# A job hung while its coordinator could not reach three of its peers

## Found by

Seed 839 of the scenario `misses-some-peers`, on b44077c.

## Symptom

The coordinator missed three of its eight peers, so it stayed up. Its job waited for as long as the links were cut.

## Cause

Those three held the record of a tree that the job returned, and `propose_results` must read that record.

## Fix

[The leader relays the read](job-hangs-between-two-pairs.md). Marking such a node down was rejected, since a cut between two groups of
three would then mark six of seven nodes down.

## Test

`node_that_misses_all_holders_of_a_record_reads_it_or_is_marked_down` in `crates/node/tests/cluster/partial_partitions.rs`.

## Cost

The job waits for 15 s, until the relay begins.
