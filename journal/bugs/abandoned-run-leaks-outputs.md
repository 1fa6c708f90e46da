# The wrong outputs of an abandoned run outlived their job

## Found by

`a_node_that_corrupts_outputs_is_detected`, in 2 of 11 runs on a loaded machine.

## Symptom

A tenant still stored 14,768 bytes after it had released and deleted everything. The hourly sweep would have removed them.

## Cause

A worker stores a small output at once, and the coordinator records it under its computation hash later. A release listed a job's
unreturned outputs from those records. A new suspect ends the run between the two writes, and the next run does not repeat a value that
derived from the suspect's. A build that logged every grant showed this in 1 of 25 runs: a healthy worker had stored 11,532 bytes for a job
that then started again, and the release did not list them.

The first guesses were wrong. Reviews store nothing, and neither `6215b71` nor `9917c23` is involved.

## Fix

| option | verdict |
| --- | --- |
| Let only the coordinator grant outputs | It adds a round of syncs to every small job. |
| Have the worker record each output under a key that the release can derive | Three more messages and a permanent record for every output, for an event that is rare. |
| Name the job in the grant | A popular value's record grows with every job, and the release must still scan. |
| Sweep the tenant at the release | Chosen. It costs a running job nothing, and does not depend on who wrote the grant. |

The report says whether the job started again. After a fault, the release of such a job, or of one that did not succeed, asks every node
for the tenant's unused grants. That scans the object records, as `storage` does. The sweep's own removal then decides.

A wrong output that a worker stores after the release is still left to the hourly sweep.

## Test

`crates/node/tests/cluster/release/abandoned_outputs.rs`.
