# `receipt` signed a result whose bytes were removed

## Found by

The independent test of the leads in the core.

## Symptom

While three nodes were down, receipts named results that answered 404 once all nodes were back.

## Cause

`publish_steps` evaluated a step again only if its result was not found, and took an unavailable one as stored.

## Fix

It evaluates the step again unless every result is located.

## Test

`a_receipt_stores_a_removed_result_again_while_three_nodes_are_down` in `crates/node/tests/cluster/absence.rs`.

## Cost

None.
