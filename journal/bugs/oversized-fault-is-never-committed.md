# A fault with over 508,000 parents was never committed

## Found by

The independent test of large clusters and graphs.

## Symptom

`verify` hung, `lookup` answered `ok`, and every later conflict on that node waited.

## Cause

All faults of a batch, with all their parents, went into one command. The log rejects a command of over 16 MiB, and the
proposal was repeated without end.

## Fix

`commit_faults`, which every caller uses, proposes at most 3,000 keys in a command. The log merges the parts. The
conflict is acknowledged after the last one, and the leader completes the fault if the node stops before that.

## Test

`crates/node/tests/cluster/fault_commits.rs`: `fault_whose_parents_exceed_one_command_is_committed_whole`.

## Cost

One commit for each 3,000 keys.
