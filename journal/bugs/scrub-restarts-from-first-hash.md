# A node that restarted often never scrubbed all its data

## Found by

Reading the scrub.

## Symptom

Damage to copies with high hashes, and to any fragment, stayed unnoticed.

## Cause

Each start began the scrub's timer and its scan again.

## Fix

Both scrubs work in parts that are spread over their interval, and save the next part in a file's name. The timer of unused inputs
still restarts, which only keeps them longer.

## Test

`the_scrub_of_a_node_that_restarts_often_verifies_every_copy` in `crates/replication/src/tests/repair.rs`, and its counterpart in
`crates/archive/tests/cluster/main.rs`.

## Cost

None.
