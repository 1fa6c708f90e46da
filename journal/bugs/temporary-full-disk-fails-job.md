# An accepted job failed while another program filled the disks

## Found by

The independent check of the memory fixes. It is a regression of [one of them](intermediates-beyond-disk-exhaust-memory.md).

## Symptom

An unrelated file filled every disk of 400 MiB for 50 s. A job with two results of 40 MB failed, and the message blamed its intermediates.

## Cause

A step was aborted 15 s after every worker had refused its result, whatever occupied the disks.

## Fix

A worker blames the job at once only if its cache and the free space make up half of the file system. If the disk would be full even with
an empty cache, it never does. In between, it does after 5 minutes, because such a job blocks other jobs, and nobody knows how much more
it needs or whether the other data will go.

## Test

`job_waits_while_another_file_fills_the_disk` in `crates/node/tests/cluster/limits/memory.rs`.

## Cost

On a disk that is more than half full, a job that is too large can delay other jobs for over 5 minutes instead of 20 s. A job still fails
if other data leaves it some space, but too little, for longer. While it waits, a step whose result needs a file is executed repeatedly.
