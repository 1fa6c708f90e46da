# A restart dropped an arbitration that waited for a record's holders

## Found by

The independent check of the fix for [the doubted publisher](publisher-is-doubted-for-executor.md).

## Symptom

One of seven nodes had corrupted outputs. While the three holders of one wrong step's record were down, `verify` faulted that step. The
job's coordinator restarted, and the holders returned. No node became suspect, and 266 of 282 wrong results stayed `ok`.

## Cause

The job's note in the control log, from which an arbitration is resumed, ended before the wait for the holders began. The wait was only a
task of one process, and also ended after an hour.

## Fix

The note stays until the arbitration has been repeated with the record. After an hour the task ends and the note remains, so the
arbitration is resumed as after a restart. The repetition no longer waits for a doubted node to return first.

The test of a doubted node that is down is still only in memory. That node's earlier results have been reviewed by then, and it may never
return, so a note for it might never end.

## Test

`arbitration_that_waits_for_a_record_survives_a_restart` and `arbitration_waits_for_a_record_for_over_an_hour` in
`crates/node/tests/cluster/unproven_culprits.rs`.

## Cost

While the holders are down, the job's sample is repeated in the background after each restart of its coordinator and once an hour.
No job, `verify` or release waits for a note.
