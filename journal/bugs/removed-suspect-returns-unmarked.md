# A removed suspect rejoined without its mark

## Found by

The independent test of the core's remaining leads.

## Symptom

A faulty machine that had been removed took its index from the replacement, and returned wrong results.

## Cause

That of [removed-machine-returns](removed-machine-returns.md). The mark belonged to the removed member.

## Fix

The same: a retired disk on another host never applies again.

## Test

`a_replaced_machine_does_not_take_its_index_back_while_the_replacement_is_down` in `crates/hashfold/tests/membership.rs`.

## Cost

None.
