# An output that the budget withheld could be downloaded

## Found by

The independent test of the core.

## Symptom

A job failed at its budget and paid nothing, but the hash of its answer gave status 200.

## Cause

Workers and the coordinator granted an output to the tenant before the ledger had compared its price with the budget. The log of an
aborted step could show a withheld input too.

## Fix

Under a budget, only the coordinator makes an output durable, once the ledger covers it. A stopped job first finishes that for the
outputs that it pays for. A job waits for the reports of an aborted step's inputs, and reports the abort as the budget's stop if
one of them is withheld.

## Test

`outputs_are_granted_and_returned_exactly_if_the_budget_pays_for_them` and `log_of_an_aborted_step_is_withheld_with_its_input`
in `crates/node/tests/cluster/prices.rs`.

## Cost

A job with a budget ends one round of syncs later.
