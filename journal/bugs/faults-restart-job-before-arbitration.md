# With three nodes down, faults restarted a job before its arbitration

## Found by

The independent check of the fixes to faults and replays.

## Symptom

With three of seven nodes down and one faulty, an `execute_twice` job had 251 of 1,000 outputs faulted instead of about
16.

## Cause

Each fault with an inconclusive search adds a doubt without a node, which restarted every running job. An arbitration
starts only at the end of a run, so the faulty node kept executing.

## Fix

Such a doubt lets a run end and announce its faults. The job waits for the arbitration for up to 30 s, and only then
starts its next run. It still publishes nothing from a run that began before the doubt.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `doubt_without_a_node_repeats_a_run_only_after_its_end`.

## Cost

Steps that use thunks are executed twice even if their first execution follows the doubt.
