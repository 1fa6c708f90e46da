# Packs were not read once a failed node was replaced

## Found by

The independent test of storage.

## Symptom

Three of seven nodes failed, and one got a new disk. Packed objects then answered 503 indefinitely.

## Cause

A restoration required three nodes down, a lost segment of the record, or a proof of loss. None held for an object whose replicas are apart from its record.

## Fix

After a failed read, the holders' answers decide: `probe_objects` asks for replicas and shards, and anything but a reachable copy tries the packs.
An object that stays unreachable for an hour is restored without a request, so that it does not expire with its pack.

## Cost

A job without packs of its inputs searches for the record of each value that it misses twice. Trying the packs at the first miss made
a recomputation wait for a pack that did not decode.

## Test

`packs_supply_objects_after_one_of_their_three_failed_holders_is_replaced` and `packed_objects_regain_their_replicas_while_their_holders_stay_down` in `crates/node/tests/cluster/restoration.rs`.
