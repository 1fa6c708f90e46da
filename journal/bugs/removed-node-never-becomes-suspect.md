# A removed node's wrong results stayed `ok`, and a healthy machine with its index was blamed

## Found by

The independent test of the core.

## Symptom

After a faulty node was removed, `verify` faulted one result and left 20 others `ok`. If a healthy machine had joined
with that index, it became suspect.

## Cause

The arbitration ended if a disputing node was no member. Evidence names only an index, so it otherwise marked whichever
machine had that index.

## Fix

The results of a node that is no member are doubted and reviewed. A member that reuses an index becomes
suspect only if it repeats the error, and the index's earlier results are doubted otherwise. An incarnation in each
witness would be exact, but needs a new record format and does not cover stored records.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `wrong_results_of_a_removed_node_are_reviewed` and
`healthy_machine_that_reuses_the_index_of_a_faulty_one_is_not_suspect`.

## Cost

A machine with a reused index that errs only now and then is doubted first, and becomes suspect at its next error.
