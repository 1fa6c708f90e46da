# An accepted job lost inputs after a new voter's disk was replaced

## Found by

The independent test of the core's remaining leads. It was known as a window that had only been narrowed.

## Symptom

A node joined, received replicas of an accepted job's inputs, and got a new disk. That disk voted at once, and the loss of two more nodes
stopped the job.

## Cause

Only the coordinator's next `Accept` added a promoted disk to the job's coverage, and until then nothing made its replacement wait.

## Fix

The entry that promotes a disk adds it to every coverage by replicas. An `Accept` with such a coverage is rejected if the voters have
changed since it was computed.

## Test

`replacement_of_a_promoted_disk_waits_for_a_job_without_packs` in `crates/control/tests/cluster/membership.rs`.

## Cost

None.
