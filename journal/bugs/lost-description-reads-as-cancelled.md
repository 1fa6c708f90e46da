# A job whose description was lost ended as `cancelled`

## Found by

The independent test of the leads.

## Symptom

After three disks were lost, jobs that were not accepted yet ended as `cancelled` without outputs, and `wait` named no loss.

## Cause

The coordinator ended such a job like a cancelled one that it cannot bill.

## Fix

The job ends as `failed`, and its report records the loss. `wait`, also for its acceptance, then fails with the code `lost`.

## Cost

Report 3 has a further field.

## Test

`a_job_whose_description_is_lost_fails_and_names_the_loss` in `crates/node/tests/cluster/maintenance/lost_descriptions.rs`.
