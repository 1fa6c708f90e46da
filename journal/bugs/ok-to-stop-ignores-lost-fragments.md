# `ok-to-stop` said yes while a node lacked fragments

## Found by

The independent test of the operator's tools.

## Symptom

Two of seven nodes restarted with truncated fragment files, each after `ok-to-stop`. The loss of three other disks then destroyed
packed inputs.

## Cause

The first check of the fragments ran 30 s after a start, and no counter showed that it was pending.

## Fix

It runs as soon as the node is ready. `pending_repair_count` is positive from a start or a loss until the fragments are rebuilt,
except those of a pack that all members together cannot decode.

## Test

`a_refill_is_pending_until_a_restarted_node_has_its_lost_fragments` in `crates/archive/tests/cluster/main.rs`.

## Cost

After a restart, `ok-to-stop` waits for one scan of the node's fragment index.
