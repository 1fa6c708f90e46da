# A job never finished when an awaited step read a tree with a lost entry

## Found by

Simulation seeds 21019448 on 954c010 and 77001659 on 437c4ec.

## Symptom

Three of seven nodes were lost. An accepted job retried one step without end, although its packs had the missing object.

## Cause

A nested run missed an entry of an input tree. Its driver took that hash for an attempt to locate it, and only then noticed that the run
had to stop. With the hash gone, it named the tree to the enclosing run. The job found the tree intact, and restored nothing.

## Fix

The run keeps the hash whose miss discarded each input's location, and reports that.

## Test

`nested_run_names_the_missing_entry_of_a_tree_after_an_attempt_to_locate_it` in `crates/scheduler/src/progress/tests/misses.rs`. With only
this change, both seeds pass on their commits.

## Cost

None.
