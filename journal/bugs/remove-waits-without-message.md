# `cluster remove` of a running node waited without saying why

## Found by

An independent test, as a lead. Five real nodes, two with a limit on the size of their files, then confirmed it.

## Symptom

The command printed its first line and nothing more, while the other nodes refused the data.

## Cause

It examined the progress only of a node that was down.

## Fix

Every 30 s it prints what the node still has, the nodes that are down, and the node with the least free space. It keeps waiting, because
no counter tells a blocked refill of packs from a slow one.

## Test

`a_blocked_handoff_names_its_remainder_and_the_fullest_disk` in `crates/hashfold/src/cluster_command/removal.rs`.

## Cost

One survey every 30 s.
