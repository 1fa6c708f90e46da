# The dashboard counted killed nodes as up

## Found by

The independent test of the dashboard.

## Symptom

For 8.5 s after three of five nodes were killed, it said "5 of 5 nodes are up; there is no leader".

## Cause

Only a leader marks nodes as down, and the serving node answers until its lease ends.

## Fix

Without a leader, the page says that the nodes' state is unknown.

## Test

`without_a_majority_no_node_counts_as_up_and_no_token_opens_the_page` in `crates/hashfold/tests/dashboard.rs`.

## Cost

The state is also unknown during an election.
