# `wait` did not recompute outputs whose loss the cluster had not detected

## Found by

The simulation, in seeds 31000629, 31003513, 31006979 and 31008234 on b44077c. It was known for disks that had just been emptied.

## Symptom

Three of the nodes had failed, at least one of them only by a damaged file. `wait` returned a finished job's outputs, which could never be
downloaded, although the job's packs were intact.

## Cause

`wait` looked for lost outputs only if three nodes were down, or the disk ledger showed a loss. Neither shows a damaged file, or an
emptied disk whose node is not admitted again yet.

## Fix

A `wait` for a job that has already ended looks for a record and a copy of every object that the outputs reach. If only one holder is
live, that holder verifies its bytes. The check replicates nothing, so it passes on full disks. Any miss starts the existing recovery.

## Test

The two tests `wait_recomputes_outputs_whose_last_...` in `crates/node/tests/cluster/restoration.rs`. No directed test covers the moment
before an emptied node's admission.

## Cost

Such a `wait` takes three more round trips, and reads the outputs' trees and records. It was not timed. If two live holders both have
damage that no read has found, the first download fails, and the next `wait` recomputes the output.
