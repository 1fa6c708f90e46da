# A job that started again paid more than its budget

## Found by

Simulation seeds 41002257, 41009431 and 41012368 on ce44c10.

## Symptom

A job with a budget of 25 credits paid 38.

## Cause

A new doubt restarted the job while its settlement was in flight. That settlement committed, and the publication after it did not. The
second run had read the job's payments before, so it found those keys paid and spent the whole budget on further ones. When it learned of
the payment, it added it to the price without comparing the sum with the budget.

## Fix

No settlement is sealed if it would take the job's price beyond the budget. The job starts again with its earlier payments known, and a
cancelled job ends without a further payment. The control log already rejects a settlement that has missed a payment.

## Test

`late_payment_of_an_earlier_run_counts_toward_the_budget` in `crates/node/tests/cluster/billing.rs`.

## Cost

One more run, of memo hits. The abandoned run may have made an output readable that the job then withholds and does not pay for.
