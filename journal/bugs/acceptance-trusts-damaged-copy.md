# A small cluster accepted a job on a damaged copy

## Found by

The independent test of the core.

## Symptom

One copy of an upload was damaged before the submission. The other two holders failed after the acceptance, and the job never
finished.

## Cause

Without packs, acceptance trusted a blob's recorded holders unless a disk had been replaced.

## Fix

It always has the holders verify their copies, and replaces a damaged one. A bit that flips after that is a third fault, which three
copies cannot survive.

## Test

`a_cluster_without_packs_replaces_a_damaged_copy_before_it_accepts_a_job` in `crates/archive/tests/cluster/main.rs`.

## Cost

With up to six voters, each acceptance reads the job's inputs on their three holders.
