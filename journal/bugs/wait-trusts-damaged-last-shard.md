# `wait` counted a damaged shard that its stripe could not spare

## Found by

The simulation, in seed 91001615 with `--stripes` on 84dff27.

## Symptom

A result of an accepted job had a stripe of 3 + 2. Two holders were lost, and a third had a damaged shard. `wait` returned the result, which
could not be downloaded, although the job's packs were intact.

## Cause

`wait` had the last live replica verified, but only asked whether shards exist.

## Fix

If a stripe has exactly as many live holders as it needs, they read their shards first. With only this change, the seed passes on 84dff27.

## Cost

Each `wait` for a finished job reads such stripes until they are repaired.

## Test

`a_stripe_whose_last_spare_shard_is_damaged_does_not_count_as_readable` in `crates/replication/src/tests/stripes/repair.rs`.
