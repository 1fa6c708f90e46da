# A disk that was reported as repaired still counted as a failure

## Found by

The simulation's seed 21006216.

## Symptom

Two nodes failed just after `cluster status` had shown that a replaced disk was repaired. While they stayed down, reads of deleted
objects and removals answered "unavailable".

## Cause

The status follows the disk ledger, but a search counts a replaced disk until the placement is confirmed. The leader updated the
two independently, and a lost call delayed the confirmation by 15 s.

## Fix

If a disk is lost, the leader tries to confirm the placement before it updates the ledger. It still updates the ledger if that survey
fails, because the ledger must record losses while no confirmation is possible. `ok-to-stop` requires both.
[A later fix](disk-ledger-outruns-confirmation.md) repeats a failed survey.

## Test

The simulation's scenario `failures-after-repair`. Without the fix, 4 of its first 198 seeds failed, including one of CI's.
Blocking a link of the leader for 600 ms did not force the order, since the call was delivered afterwards.

## Cost

One more survey for each repair of a lost disk.
