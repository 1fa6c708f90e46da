# Two short pauses and one restart during a partitioned job aborted up to a majority of the nodes

## Found by

Finding 5 of the design review, and the independent test of the open leads, on 84dff27.

## Symptom

The root restarted while the owners were paused. Its successor aborted at the first entry of an owner that had resumed.

## Cause

No owner answered `AdoptOwners`, but workers replayed the root's own steps. The successor took the missing layout for an unpartitioned
run, and continued its `RunId` as one. The owners were never ended, and their messages reached a driver without partitions.

## Fix

A `RunId` keeps the layout of its first assignment. `RunContext::is_partitioned` records that there is one, and every worker has it. A successor that
does not obtain the layout takes a new `RunId`, and ends the old plan on its workers and owners.

Messages and replays are also checked where they enter. A driver ignores entries unless it is a partition, and requests for inputs unless it is a root that
has those objects. A replay with a step of another graph or partition counts as absent, and so does a layout of another graph. Partition indexes from a peer are looked up, not indexed.

The other `expect`s and assertions of `node`, `scheduler`, `replication`, `archive` and `control` were read. They concern a node's own state, or bytes that a node of
the same protocol version has just encoded, with one exception: `JobSettings::from_spec` still panics on settings of an unknown version. Only a later release could log those.

## Cost

A successor without the layout finds the finished steps in the records, and repeats the running ones.

## Test

`a_partitioned_job_survives_a_takeover_without_its_layout` in `crates/simulation/tests/seeds/scripts.rs`.
