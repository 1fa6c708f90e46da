# Readers of a stripe waited 17 s for one slow forwarder

## Found by

The nightly graph on 499 machines.

## Symptom

Four nodes of a healthy cluster waited 12 to 17 s for an input of 16 MB, whose shards were all readable.

## Cause

They were descendants of a saturated node in the stripe's broadcast tree. A forwarded read could turn only to another ancestor, and that node was the tree's root.

## Fix

A read from its last forwarder turns to the shards if that is an outlier, or if the reader receives less than 4 MiB in 1.2 s. An outlier also gets no children.

## Cost

Each child of a root that is that slow reads the shards itself.

## Test

`a_read_from_a_slow_forwarder_turns_to_the_shards` in `crates/replication/src/tests/stripes.rs`.
