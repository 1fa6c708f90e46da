# The limit on awaited thunks stopped the verification of an earlier result

## Found by

The independent test of the engine's fixes.

## Symptom

`verify` failed with the limit's message for a step that had succeeded with the previous release.

## Cause

The new limit applied under unbounded limits too.

## Fix

A step that has an outcome is exempt, as it is from every other limit.

## Test

`crates/node/tests/cluster/limits/sizes.rs`: `step_with_an_outcome_is_verified_beyond_the_limit_on_awaited_thunks`.

## Cost

Verifying such a step on a smaller node can exceed that node's memory.
