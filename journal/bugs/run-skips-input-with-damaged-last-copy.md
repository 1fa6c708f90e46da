# `run` did not send an input whose last copy was damaged

## Found by

The independent test of storage.

## Symptom

Two holders had new disks and the third had dropped a damaged copy. Every `run` failed with `lost`.

## Cause

An object counted as stored while one recorded holder had its first disk.

## Fix

The holders are asked whenever fewer than three failures would lose the object.

## Cost

While a holder is down or replaced, the question which inputs are missing takes one more round.

## Test

`an_input_is_missing_once_damage_has_taken_its_last_spare_shard` in `crates/replication/src/tests/stripes/repair.rs`.
