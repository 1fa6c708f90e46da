# The last executions of a stopped job were never sampled

## Found by

The independent test with recorded histories.

## Symptom

At `--check-rate 1`, 11% to 40% of the results that followed a cancelled or budget-stopped job were executed once only.

## Cause

A run samples the steps that it has settled. Workers record further ones after it ends, and the next job took those as
hits, which it did not sample.

## Fix

Nobody has paid for such an execution. A run now also samples each hit that its tenant has not paid for, unless two
nodes have executed it. A job checks each key once, however many steps hit it.

## Test

`crates/node/tests/cluster/sampled_checks.rs`: `executions_that_a_stopped_job_never_settled_are_sampled_by_the_next`.

## Cost

Results of other tenants and of prefixes are drawn a second time. A worker reads the payment of each hit from its
control table.
