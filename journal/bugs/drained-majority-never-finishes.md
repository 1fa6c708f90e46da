# An accepted job never finished if the live majority was drained

## Found by

The second independent test of the operator's tools.

## Symptom

With three of five nodes drained and the other two down, no node executed steps.

## Cause

Draining nodes execute nothing, and a drain needed only one other active voter.

## Fix

`drain` is rejected if a majority of the members would then be draining. `remove` still drains a majority for a time.

## Test

`a_majority_can_be_removed_but_not_only_drained` in `crates/control/tests/cluster/membership.rs`.

## Cost

At most half of a cluster can stay drained.
