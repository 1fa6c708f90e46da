# Two full disks kept `ok-to-stop` refusing

## Found by

The reproduction of the lead K73.

## Symptom

Nodes reported misplaced objects indefinitely, although each had three copies.

## Cause

A substitute counted only the copies ahead of its own.

## Fix

It also counts the later substitutes that the record names. That changes a counter, and justifies no drop.

## Cost

None.

## Test

`a_repair_and_a_drain_use_every_node_that_a_write_would` in `crates/replication/src/tests/repair.rs`.
