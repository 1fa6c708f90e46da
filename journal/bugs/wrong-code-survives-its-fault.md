# Miscompiled code stayed in use if its compiler was down or had a new disk

## Found by

The independent history check.

## Symptom

`verify` reported faults, but 32 of 40 wrong results stayed `ok`, and new jobs returned more.

## Cause

Only a suspect caused a review of other results, and a node became suspect only if it could repeat the error.

## Fix

If a third execution shows which of two executions with equal inputs was wrong, but no member is proven faulty,
`DoubtResults` adds its executor and its compiler to the list that witnesses are compared with. That starts the usual
review and withdraws their code, without marking a member that may be healthy.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `wrong_code_is_withdrawn_although_its_compiler_is_down`.

## Cost

The earlier results of those nodes are executed again, as are all that used run-time thunks. Their shared code is no
longer used, so each worker compiles those modules itself.
