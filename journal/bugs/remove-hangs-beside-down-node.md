# `cluster remove` of a running node never returned while another node was down

## Found by

The independent test of the fixes for membership and storage.

## Symptom

With eight or ten nodes, a packed job and one node down, an empty node stayed `draining` until the other node returned.

## Cause

The fix of `concurrent-removals-discard-packs` made a drain wait for the refill, which stays pending while a pack may need a fragment on
a voter that is down. Where the refill did succeed, nobody had surveyed that voter's share of the packs, so the removal could discard them.

## Fix

A drain waits only until each pack has enough fragments, or has all that the live staying voters can take and decodes from those.
The next live voter surveys the share of a voter that is down. The refill itself, and so `ok-to-stop`, still waits for every voter.

## Test

`a_node_with_fragments_leaves_while_other_nodes_are_down` and `the_packs_in_the_share_of_a_voter_that_is_down_survive_a_removal` in
`crates/node/tests/cluster/maintenance.rs`.

## Cost

A drain beside a node that is down takes one more survey of the packs. It still waits for that node if the live voters cannot decode a
pack that they might decode with it. The health report has one more field.
