# A backup never served on new machines unless about half of them were seeds

## Found by

The independent test of the operator's tools. Commit 437c4ec has the bug too.

## Symptom

Nine nodes with three seeds were restored at new addresses. None was ready after 120 s, and all logged that no majority was up.

## Cause

A node learned an address only from `--seeds`, from the peer itself or from the log. The other nodes thus reached only the seeds, which
were no majority, and nobody could commit a new address.

## Fix

A node that has a new address and no lease asks one seed every 5 s for the addresses that it knows. It takes those that differ from its
log's, and still tries the log's if they fail.

## Test

`a_cluster_with_one_common_seed_is_restored_at_new_addresses` in `crates/hashfold/tests/membership.rs`. No test has over 128 nodes,
where calls use relays.

## Cost

One new method between nodes. Earlier binaries refuse it without harm, so the protocol version stays.
