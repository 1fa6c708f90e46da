# One failed survey let a disk count as both repaired and lost

## Found by

Simulation seed 42010990 on bb58cb4.

## Symptom

Every node reported that a replaced disk was repaired, and two nodes then failed. While they stayed down, reads of a deleted object
answered `unavailable`.

## Cause

A draining node had refused the placement's survey for 15 s. [The earlier fix](repaired-disk-counts-as-failure.md) tried that survey
once, and then updated the disk ledger. Searches still counted the disk as a third failure, which blocked every later confirmation.

## Fix

The ledger waits for the confirmation, for up to 60 s in one view. It does not wait if it has lost segments to record, or if too many
nodes are down for a confirmation. The wait has a limit because full disks can block a handoff without end. After that, only
`ok-to-stop` shows that the disk still counts.

## Test

`a_repair_stays_pending_while_a_node_delays_the_confirmation_of_the_placement` in `crates/node/tests/cluster/maintenance.rs`.
`a_repair_ends_although_a_node_never_confirms_the_placement` checks the limit.

## Cost

While a node refuses the survey, `pending_repair_count` stays positive for up to 60 s longer after the last change of the members.
