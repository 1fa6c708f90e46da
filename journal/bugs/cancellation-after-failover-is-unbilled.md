# A job that was cancelled just after its coordinator failed paid nothing

## Found by

The independent test of the HTTP service.

## Symptom

A job that showed a price of 50 ended with a price of 0.

## Cause

A successor that found the cancellation pending did not read the records of the finished steps.

## Fix

It prepares the job as after any takeover, executes nothing, and settles the claims. Reading the records and writing the claims
may each take 30 s, instead of 0 s and 5 s. After that the job ends without a further payment, so that `cancel` always returns,
and the next job that uses those steps pays for them.

## Test

`a_cancellation_that_precedes_the_takeover_pays_for_the_finished_steps` in `crates/node/tests/cluster/publication/cancellation.rs`.

## Cost

While records are unreachable, `cancel` can take about a minute.
