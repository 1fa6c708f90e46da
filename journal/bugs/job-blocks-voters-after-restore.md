# An unfinished job blocked all new voters after a restore

## Found by

An independent test of [explicit restores](../explicit-restore.md).

## Symptom

Five nodes with a running job were restored with `--without 0,3,4`. The three replacements stayed learners, and the job never ended.

## Cause

A change of the voters waits until each accepted job's coverage is valid for the new ones, which assumes that it is valid for the current
ones. A restore breaks that invariant. The job needed a third replica holder to renew its coverage, and the promotion needed the renewal.

## Fix

A coverage that is already invalid does not block promotions. It still blocks removals.

## Test

`crates/control/tests/cluster/restores.rs`: `a_coverage_that_a_restore_invalidated_blocks_removals_but_not_promotions`.

## Cost

None. Without a restore no coverage is invalid, so earlier entries replay with the same effect.
