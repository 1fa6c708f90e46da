# A removed machine rejoined once its index was reused

## Found by

The independent test of the operator's tools.

## Symptom

The old machine booted with its data directory, and took the index from its replacement or locked it out.

## Cause

Any retired disk whose index had a member counted as a restored backup, and applied again. Its connections also overrode the member's
address.

## Fix

A retired disk applies again only if it is at the member's own address. Anywhere else it gets no packets, and its peers log that.

## Test

`a_replaced_machine_does_not_take_its_index_back_while_the_replacement_is_down` in `crates/hashfold/tests/membership.rs`.

## Cost

A backup of an earlier incarnation that is started on another host must be emptied first.
