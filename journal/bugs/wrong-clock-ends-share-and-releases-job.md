# One wrong clock ended shares, misdated refs and bypassed monthly limits

## Found by

The independent test of the core, as three scripts.

## Symptom

With one clock 40 days behind, a share of 30 days ended at once, and the deferred release removed its job's results. `NAME@DATE` selected a wrong
version, and a tenant paid 192 credits under a limit of 100.

## Cause

The manual allows any setting of a clock, but these three features decided by the clock of the node that got the request.

## Fix

Before such a decision, a node sets its clock to the median of its own and of four peers', at most once a minute. With fewer than two replies it keeps its clock.
The log's clock was rejected: it has no date, and is late by every outage.

## Cost

One round of messages a minute on a node that makes such a decision. A majority of wrong clocks still decides wrongly.

## Test

`crates/node/tests/cluster/release/clocks.rs`.
