# `ok-to-stop` waited for the backoff of a repair that could succeed

## Found by

One run of `promises_hold_while_every_disk_is_replaced_by_the_runbook` waited for 85 s, and one test of stripes for 50 s after four drains. Neither recorded the reasons,
which the scenario now logs.

## Symptom

Neither delay was reproduced: at a load average of 100 to 200, 238 replacements of disks under load took at most 7 s each, and 270 waits after drains of stripes at most 5 s.
So the causes below fit the two delays, but are not proven to be theirs.

## Cause

A failed repair or refill of packs doubles its delay up to 300 s, and a handoff up to 30 s. `ok-to-stop` shortened none of them. Six failures in a row end after
69 s, which with the usual 10 to 15 s gives the first delay.

A stripe that was requested during a successful check was checked again after the delay of its earlier failures, up to 30 s. It counted as one pending repair until then, as in the second.

The 60 s grace period of an absence does not explain either: every return or new disk replaces it.

## Fix

While an operator or a removal waits, those delays end after 4 s. A successful check of a stripe resets its delay.

## Cost

A repair that keeps failing is repeated more often during `ok-to-stop --wait`.

## Test

`a_failed_repair_is_repeated_soon_while_an_operator_waits` in `crates/replication/src/tests/repair.rs`, and `a_request_during_a_successful_check_inherits_no_backoff` in
`crates/replication/src/stripes/queue.rs`.
