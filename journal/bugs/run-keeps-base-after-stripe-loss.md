# `run` of a large graph never sent a lost striped input again

## Found by

The independent test of storage.

## Symptom

Five disks were replaced, and every later night failed with `lost`.

## Cause

A base was discarded only after the loss of a ring segment, which a stripe does not need.

## Fix

A base is also discarded after any member was added, replaced, drained or removed, and after a change of the view while three are down.

## Cost

One whole submission after such a change.

## Test

`base_is_not_found_after_the_loss_of_a_disk_that_may_have_had_an_input` in `crates/node/tests/cluster/next_night.rs`.
