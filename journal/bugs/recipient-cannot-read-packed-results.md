# A recipient read none of a shared job's results after a minority was lost

## Found by

The independent test of shares.

## Symptom

With four of nine nodes down, the owner read all results from the job's packs, and the recipient none.

## Cause

A recipient's read first lists all objects of the job, and one unreachable input discarded that list.

## Fix

The list keeps what was read, and names the unreachable objects too, which the owner's packs may restore. Only a hash outside it is `unavailable`.

## Cost

None.

## Test

`a_recipient_reads_the_packed_results_of_a_job_whose_inputs_are_unreachable` in `crates/node/tests/cluster/maintenance/lost_shares.rs`.
