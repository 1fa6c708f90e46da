# A removed node kept running its jobs, and kept copies of deleted objects alive

## Found by

Simulation seed 11250162 on 437c4ec.

## Symptom

A copy of a deleted object was never collected. No tenant could read it.

## Cause

A node learned of its removal from a peer, so its state still gave it a job. It restored that job's inputs every 2 s, long after their
deletion. Each restoration confirmed the copies, which postpones their collection.

## Fix

A node that learns of its removal ends every job that it coordinates.

## Test

`a_removed_node_stops_coordinating_its_jobs` in `crates/simulation/tests/seeds/scripts.rs`. All 12 seeds fail without the fix.

## Cost

None.
