# An upload exceeded the storage quota after a node failed

## Found by

The simulation, in 4 of 1,500 seeds from 23,000,000, once its quota check applied after faults too.

## Symptom

An upload was admitted although the uploads that were confirmed before it had left too little room.

## Cause

One stable holder sums the records of each segment. When a member went down, an unchanged node could become that holder before it had
the records. A node with an old copy of its disk could sum too, until it noticed the rollback.

Reading the code showed a third cause. An accountant that restarted during an upload kept a bound without it for up to 5 s after it ended.

## Fix

A node sums a segment only if it would hold it with every changed member present, and only after a read barrier. The end of an unknown
reservation discards the accountant's bound.

## Test

The last three tests in `crates/replication/src/tests/quotas.rs`.

## Cost

Each node passes a read barrier for each measurement. Until a placement is confirmed, more objects are listed instead of summed.
