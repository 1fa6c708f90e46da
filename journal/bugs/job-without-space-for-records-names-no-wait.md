# A job whose step records fitted on no three nodes had no `waiting_for`

## Found by

A reading of the code.

## Symptom

The job stayed `running` without a reason until disk space was freed.

## Cause

Its steps were assigned, and the workers repeated their writes without telling the coordinator.

## Fix

A worker's status says whether a write of records is failing, and the job shows that. It still waits, since an accepted job must finish.
A related lead, on `step_failures` and workers that are down, was obsolete: `History::record_success` resets a step's failures, and placement considers such workers.

## Cost

One more byte in each status of a worker.

## Test

`job_whose_step_records_fit_on_no_three_nodes_says_so` in `crates/node/tests/cluster/limits/full_disks.rs`.
