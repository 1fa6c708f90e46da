# A step whose literals exceeded the coordinator's caches never finished

## Found by

The independent test of the engine's fixes.

## Symptom

A step with 96 MB of `text` inputs stayed running with caches of 32 MiB.

## Cause

Since an assignment inlines at most 16 MiB, the worker fetches the other literals from the coordinator's cache. Each
miss pinned only one of them.

## Fix

The first miss of a run pins all its literals.

## Test

`crates/node/tests/cluster/limits/sizes.rs`: `step_whose_literals_exceed_the_caches_finishes`.

## Cost

The literals stay in the coordinator's store until the run ends.
