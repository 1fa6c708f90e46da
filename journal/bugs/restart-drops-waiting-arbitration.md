# A restart dropped an arbitration that waited for a record

## Found by

The independent check of [the fix that added this wait](publisher-is-doubted-for-executor.md).

## Symptom

`verify` faulted a step while the three holders of its record were down. The other nodes restarted, and the holders returned. The faulty
node never became suspect, and 266 of its 282 wrong results stayed `ok`.

## Cause

The job's note in the control log ended before the wait, so only one process knew of the arbitration.

## Fix

The note lasts until an arbitration that lacks its record has been repeated.

## Test

`arbitration_that_waits_for_a_record_survives_a_restart` in `crates/node/tests/cluster/unproven_culprits.rs`.

## Cost

A restart during the wait repeats the job's sample. The wait still ends after an hour, and another `verify` must then start the
arbitration. A restart still drops the test of a doubted node that is down, but that node's results stay doubted.
