# `wait` did not recover an entry that had once been removed

## Found by

Simulation seed 41011594 on ce44c10.

## Symptom

Four of nine disks were emptied. `wait` returned a finished job's directory, but one of its entries stayed "not found", although the
job's packs were intact.

## Cause

A release had removed the entry, and the job had stored it again. Then its record was lost, and a copy was left. The confirmation of the
outputs restores a lost grant only for an object without a tombstone, but it succeeded anyway, so nothing was recomputed.

## Fix

After the confirmation, `wait` requires a grant and a copy of everything that the outputs reach. Otherwise it evaluates them again.

## Test

`wait_stores_an_entry_again_that_has_a_tombstone_and_no_later_grant` in `crates/node/tests/cluster/publication.rs`.

## Cost

After a loss, such a `wait` reads the outputs' trees and records once more.
