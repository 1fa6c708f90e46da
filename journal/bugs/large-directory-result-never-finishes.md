# An accepted job whose result had a directory of over 1 GiB never finished

## Found by

The independent test of limits, on 84dff27.

## Symptom

The job waited for three replicas of its results indefinitely.

## Cause

A tree or a thunk travels in one message, and the transport refuses one above 1 GiB. A handle does not show the length of an encoding, so every tree also counted as 1 KiB.
Many long trees could therefore exceed one message together, and a fetch had 15 s whatever its length.

## Fix

A step that creates a tree or a thunk of over 1,016 MiB is aborted with that limit's name. Nothing is recorded, so no outcome changes.

One message with replicas reads at most 32 MiB and one more object, and its receiver fetches the others. A source answers the request for an encoding of over 4 MiB
with its length, and the reader asks again with a timeout and a lane for that length.

Moving trees in chunks would remove the limit, but every reader still decodes a tree whole.

## Cost

A long tree takes one more round trip. An intermediate above the limit used to work if no other node read it.

## Test

`directory_or_thunk_that_fits_in_no_message_fails_its_step` in `crates/node/tests/cluster/limits/sizes.rs`, and `a_long_tree_has_a_timeout_for_its_length` and
`the_replicas_of_many_long_trees_do_not_all_travel_in_one_message` in `crates/replication/src/tests/transfers.rs`.
