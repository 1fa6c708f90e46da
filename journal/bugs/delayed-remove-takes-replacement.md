# A delayed `cluster remove` removed the replacement of its node

## Found by

The independent test of the core.

## Symptom

A delayed attempt removed the machine that had since joined with that index. `drain` and `acknowledge-loss` had the same flaw.

## Cause

The requests named an index, or nothing.

## Fix

`remove` and `drain` name the member's incarnation, which the control log checks. `acknowledge-loss` sends a digest of the disks
that are not both draining and down, so it is refused after any further loss. It still gives up every leaving node that is down
when the operator runs it, which is its purpose.

## Test

`delayed_operator_commands_spare_a_replacement` in `crates/hashfold/tests/membership.rs`.

## Cost

One more request for each command.
