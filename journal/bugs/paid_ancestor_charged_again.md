# Ancestors of a returned result were charged again after three disks were lost

## Found by

The independent test of recorded histories.

## Symptom

After the repair, a job that added a consumer of 1,000 paid steps paid for 40 executions instead of one.

## Cause

The tenant's earlier graphs were consulted only for unreachable keys. A key in a lost segment counted as unpaid.

## Fix

A node reads the tenant's last 1,000 jobs once after each loss, and remembers their steps in lost segments as paid.

## Test

`ancestors_of_a_returned_result_stay_paid_after_three_disks_are_lost` in `crates/node/tests/cluster/absence.rs`.

## Cost

After a loss, a node keeps those keys in memory, and a batch of claims waits up to 5 s until they are read.
