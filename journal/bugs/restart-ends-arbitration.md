# A restart during the third execution left the faulty node unmarked

## Found by

The independent test of the operator's tools.

## Symptom

No node became suspect or doubted, and the faulty node's other wrong results stayed `ok`.

## Cause

An arbitration was a task of one process, with a timeout of one hour.

## Fix

An arbitration notes its job in the control log as a sample does, and holds that note until it ends. The job's
coordinator, or else the leader, resumes it. The outermost run follows one path of awaits down to a fault in a thunk.
The third execution has no timeout.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `arbitration_that_a_restart_ends_is_resumed`.

## Cost

Two log entries for an arbitration. A fault in a thunk may be arbitrated twice, and a resumed job draws its sample
again.
