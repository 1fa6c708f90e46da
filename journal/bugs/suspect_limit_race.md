# Concurrent arbitrations made a majority of the nodes suspect

## Found by

The independent test of the engine.

## Symptom

Three of five nodes were suspect, and jobs hung once the other two were down.

## Cause

Each arbitration compared the count in its own view with the limit, and then proposed.

## Fix

The log checks the limit when it applies `AddSuspect` in an entry of format 4. It also keeps one member with slots that
is not suspect.

## Test

`crates/node/tests/cluster/fault_commits.rs`: `concurrent_suspicions_leave_a_majority_that_is_not_suspect`.

## Cost

None.
