# Packs were not read for a stripe whose holders failed one after another

## Found by

The independent test of storage.

## Symptom

One node and later a rack failed. Protected stripes with eleven shards stayed unreadable.

## Cause

The condition for a restoration counted only the nodes whose repair was not confirmed, and a confirmation does not wait for shards.

## Fix

That of [the related bug](packs-unused-after-partial-replacement.md).

## Cost

None beyond that one.

## Test

`packs_supply_a_stripe_whose_holders_have_failed_one_after_another` in `crates/node/tests/cluster/restoration.rs`.
