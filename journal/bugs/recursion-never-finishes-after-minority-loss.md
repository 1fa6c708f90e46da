# A recursion lost its memoization after three nodes failed

## Found by

The independent test of large clusters.

## Symptom

A job with `fibonacci 60` by awaits, which has 61 distinct thunks, made over 60,000 executions and never finished.

## Cause

After one unreachable cost, the job rejected every record with children, including those that it had just written. A step that was
repeated for lost bytes likewise ignored all records of its thunks.

## Fix

A job leaves a marker among the claims of the thunks that it executes, and a record with its marker is always a hit. The marker changes
when the job restarts for an unreachable cost, and for each await that must recompute bytes. A paid record is a hit without its
children's costs.

## Test

`crates/node/tests/cluster/recursion.rs`.

## Cost

A marker takes about 9 bytes. A key whose claims were compacted keeps no markers, so a step that recomputes bytes may repeat it. With
`--execute-twice`, each node may still check each thunk once.
