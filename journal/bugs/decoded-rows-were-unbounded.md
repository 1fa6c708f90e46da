# Decoded rows grew with the number of a step's inputs

## Found by

[The independent test of downloads](../download-check.md), before a release.

## Symptom

On 17 nodes of which two were down, one step read 50 striped inputs of 24 MiB in turn. Its node, with `--memory 1GiB`, grew from 137 MB to 1,170 MB.

## Cause

Each download cached its last four decoded rows, 48 MiB, until its last reader closed. A step keeps up to 4,096 readers open, and no limit counted these rows.

## Fix

A cached row needs one of the node's 16 permits, and is removed after as many reads as it has chunks. A download without a permit reads the available data shards
directly, and decodes a row only for a missing chunk. Evicting other downloads' rows instead would decode a row for every chunk of such a step.

The same step now peaks at 430 MB. It moves 2,097 MiB instead of 1,114.

## Test

`the_decoded_rows_of_all_downloads_share_one_limit` in `crates/replication/src/tests/stripes.rs`.
