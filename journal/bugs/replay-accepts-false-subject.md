# `replay` confirmed a receipt whose subject stated a false result

## Found by

The independent test of the service's interfaces.

## Symptom

A validly signed statement with another digest or name in `subject` replayed with status 0.

## Cause

`Receipt::from_envelope` read only `predicateType` and `predicate`.

## Fix

It builds the statement of the receipt that it has read, and requires the signed one to equal it. That also refuses
unknown fields. `replay` and `export` share the function.

## Test

`crates/audit/src/receipt.rs`: `signed_statement_that_says_more_or_less_than_its_receipt_is_refused`. The bundles of
both earlier releases still replay.

## Cost

The statement is parsed twice.
