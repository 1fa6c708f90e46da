# A drain and a clean restart during a partitioned job aborted the coordinator

## Found by

The independent test of the open leads, on 84dff27.

## Symptom

After the three owners were drained, the restarted root aborted within two seconds.

## Cause

`AdoptOwners` went only to the nodes that can execute steps. A drained node keeps its partition, so the successor [found no layout](stale-owner-aborts-coordinator.md).

## Fix

The successor asks every responsive member.

## Cost

One message for each member that is no worker. An unpartitioned job no longer sends any.

## Test

`successor_of_a_root_keeps_drained_owners` in `crates/node/tests/cluster/takeover.rs`.
