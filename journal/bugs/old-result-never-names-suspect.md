# A wrong result of the first release left that node's other results `ok`

## Found by

The independent test of the operator's tools.

## Symptom

Only the verified step was faulted.

## Cause

A record of format 1 has no witness, so its executor was blamed only if it repeated the error, which it does not after
compiling again.

## Fix

The executor's results are doubted, as in [the case of wrong code](wrong-code-survives-its-fault.md).

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `wrong_result_without_a_witness_has_the_others_reviewed`.

## Cost

The earlier results of those nodes are executed again, as are all that used run-time thunks. Their shared code is no
longer used, so each worker compiles those modules itself.
