# A job trusted an input whose record had one replica

## Found by

The independent test of the core.

## Symptom

An upload was interrupted while its node was cut off from another. A later job skipped the files and was accepted. With two of
five nodes lost it hung, and 10 of 60 inputs were not found.

## Cause

A lookup reads one replica, which may be the only one of a write that was never acknowledged. The query for missing uploads wrote
such records back, but that for inputs left it to the pins, which follow the job.

## Fix

Every submission writes back the records of the inputs that it locates. That also covers `hash` lines, for which no client asks
whether they are missing.

## Test

`the_inputs_of_a_job_survive_a_second_failure` in `crates/node/tests/cluster/unacknowledged_records.rs`.

## Cost

A second read and a write for each input that is neither in the job's base nor in the node's cache of recent inputs. A replica
that has the record syncs nothing.
