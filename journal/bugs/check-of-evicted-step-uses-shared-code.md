# The check of an evicted step used the shared code under test

## Found by

The independent history check.

## Symptom

`verify --ancestry` and `--execute-twice` confirmed a miscompiled result once its intermediate had left the caches.

## Cause

A step that was both lost and due a check was recomputed with shared code, and that execution counted as the check.

## Fix

The report says whether the step ran as a check, and no other execution counts as one.

## Test

`crates/node/tests/cluster/check_placement.rs`: `recomputation_with_shared_code_does_not_count_as_a_check`.

## Cost

An evicted ancestor is executed twice: once for its bytes, and once as its check.
