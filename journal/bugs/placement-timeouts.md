# Placement by resources ended some waits too early, and others too late

## Found by

An independent test of [placement by resources](../placement-by-resources.md), before its release.

## Symptom

1. A job that had waited for over 5 minutes on an exhausted disk failed as soon as the operator freed a part of the space.
2. A step that fits on no node waited for as long as the restarts of small nodes overlapped.
3. With a dedicated coordinator, such a step waited for a minute although no node was down. A step that fits only on that coordinator
   failed.

## Cause

1. The timeout for space ran from the step's first failure, also if that was of the kind that has no timeout.
2. Each node that returned was tried, and its failure restarted the timeout for the other.
3. The coordinator counted as a node that is down.

## Fix

1. Only the intervals between failures that have a timeout count, and at most 60 s of each.
2. A node that advertised too little memory is a candidate only for a minute after the step's requirement increased.
3. The coordinator is no candidate if a worker has its capacity. Otherwise it becomes a worker once a step waits for a larger node.

## Test

`crates/node/tests/cluster/limits/placement.rs`.

## Cost

Such a coordinator executes steps for the rest of the run.
