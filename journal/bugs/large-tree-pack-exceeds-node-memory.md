# Packing a large tree exceeded a node's memory while a minority was down

## Found by

The independent test of large clusters and inputs.

## Symptom

With 17 of 33 nodes up, packing a tree of 48 MB took more than 1 GiB on a node with `--memory 640MiB`.

## Cause

All fragments of a pack are in memory at once, and near a bare majority each is a full copy. Trees and manifests are not
split, and only a second attempt checked the total.

## Fix

The first attempt checks it too. It may exceed 256 MiB only if its fragments have at most 2 MiB each, or at most four times
the payload together. Without the first exception, 501 of 1,000 nodes could not pack even 1 MiB.

## Test

`a_large_tree_is_packed_only_once_its_fragments_fit_in_memory` in `crates/archive/tests/cluster/main.rs`.

## Cost

Near a bare majority, such a job runs but is not accepted until more nodes are up. Splitting trees over packs would remove
that wait.
