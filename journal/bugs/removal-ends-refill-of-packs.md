# A voter that was down while the highest indexes left never got its fragments

## Found by

The independent test of the fixes for removals.

## Symptom

After ten nodes had shrunk to seven beside a node that was down, `ok-to-stop` said yes, and the loss of three disks
destroyed up to 13 of 400 inputs.

## Cause

The refill took the voters 0 to N - 1 with their first disks to mean that no member was ever removed.

## Fix

It also asks the control log whether a member was removed.

## Test

`crates/node/tests/cluster/maintenance.rs`: `a_voter_that_is_down_while_the_highest_indexes_leave_gets_its_fragments`.

## Cost

Such a cluster surveys its packs after a restart, as one with any other removal does.
