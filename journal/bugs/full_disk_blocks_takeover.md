# A job never finished if its new coordinator had a nearly full disk

## Found by

The independent check of recorded histories.

## Symptom

The job waited for its description for ever, with the message that no reachable node held it.

## Cause

`load_attachment` could read an object of over 1 MiB only from a local file, and ignored the error of its download.

## Fix

It downloads a file only if there is space, and otherwise reads the verified chunks into memory with `read_range`. Reports and refunds
use the same function.

## Test

`a_node_without_space_for_the_description_takes_over_a_job` in `crates/node/tests/cluster/limits/full_disks.rs`.

## Cost

A large attachment that no node has is searched for twice.
