# A release or deletion during growth removed needed files

## Found by

The independent test of the operator's tools.

## Symptom

While a cluster grew from 5 to 30 nodes, releases removed inputs of a retained job, and deletions removed entries of an uploaded
tree.

## Cause

A search asked the first nine nodes and the holders of views that the node remembered. A subtree's record was still on its old
holders, so the tree counted as absent and kept nothing.

## Fix

The control log lists the members that have changed since the leader last confirmed that every record is on its holders. A search
asks all members up to the ninth unchanged holder, and ends with a read barrier. Only `search_records` decides whether that proves
an absence. A write of an object record and the drop of a handoff check their nodes after a barrier too, since a confirmation
could otherwise miss them.

The first attempt left the confirmation to the leader alone. Seeds 252 and 287 then failed: `ok-to-stop` said yes before it, so a
repaired disk still counted as empty when two more nodes failed. `ok-to-stop` now confirms the placement itself.

## Test

The simulation's scenario `growth`, the tests in `crates/replication/src/tests/records/absence.rs`, and
`candidates_cover_every_write_since_the_confirmation` in `crates/model/src/view/candidates.rs`.

## Cost

Each batch of object records, each proof of absence and each page of a handoff waits for one read barrier, so a node without a
majority acknowledges no upload. Searches ask up to 128 nodes until the confirmation. Repair compares the segments in which a
changed node is among the first nine, instead of six. Checkpoints have format 3. An upgraded cluster has no confirmation at first,
so it proves no absence while three of its nodes are down.
