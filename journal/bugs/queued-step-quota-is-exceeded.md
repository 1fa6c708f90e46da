# Concurrent submissions exceeded `queued_step_count`

## Found by

The independent test of the clients.

## Symptom

Five jobs of 100 steps were accepted under a quota of 100. A tenant also exceeded its share of the unfinished jobs.

## Cause

Each node checked only the jobs that it had applied.

## Fix

A job's options begin with its count of queued steps (version 4), and `Start` checks both limits when it is applied. A node uses the
same function beforehand, and refuses only after a read barrier.

## Test

`concurrent_submissions_stay_within_the_quota_on_queued_steps` in `crates/node/tests/cluster/quotas.rs`.

## Cost

Each `Start` visits the unfinished jobs. A job that started before the upgrade counts only in the check on the node.
