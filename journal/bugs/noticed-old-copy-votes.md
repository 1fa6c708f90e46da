# A noticed old copy kept its vote, and committed entries were lost

## Found by

The independent check of the fix for [restored-cluster-never-starts](restored-cluster-never-starts.md).

## Symptom

Node 0 of five was restored from a copy with two voters. It completed a majority with two lagging nodes, and a token that only the
two stopped nodes had was lost.

## Cause

As in [old-copy-serves-alone](old-copy-serves-alone.md): the survey counted the voters of the old copy, of which node 0 was half.

## Fix

The survey counts the voters of the newest membership that any peer has.

## Test

`old_copies_of_a_smaller_cluster_wait_for_the_later_voters` in `crates/control/tests/cluster/rollbacks.rs`.

## Cost

None.
