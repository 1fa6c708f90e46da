# A sampled check was dropped after ten minutes (KB11)

## Found by

The independent test of the core.

## Symptom

A wrong result stayed `ok` at `--check-rate 1` if no other node had an idle slot for ten minutes.

## Cause

The timeout that bounded the backlog of samples discarded their remaining checks.

## Fix

The remaining checks start again as ordinary steps, which get their tenant's share of the slots, and wait for as long as
another member could execute them.

The samples of run-time thunks had [another gap](thunk-sample-is-dropped.md).

## Test

`crates/node/tests/cluster/sampled_checks.rs`: `sampled_check_waits_for_another_node_for_any_time`.

## Cost

A saturated cluster spends its check rate on checks. A sampled check that is running after ten minutes starts again
once.
