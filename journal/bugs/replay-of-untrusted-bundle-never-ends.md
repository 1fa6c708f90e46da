# `replay` of a false receipt never ended (KB29)

## Found by

The independent test of the clients.

## Symptom

A receipt that claimed a result for an endless step kept `replay` running.

## Cause

`replay` raised its limits without bound, since a true receipt's limits may be too low.

## Fix

Fuel rises to the receipt's limit, within fixed bounds, and thunks to 4 million. The larger stack and the second back
end no longer need unlimited fuel. `--unlimited` gives the earlier behaviour.

## Test

`crates/audit/tests/bundles.rs`: `replay_of_a_result_that_is_claimed_for_an_endless_step_ends`.

## Cost

A true receipt of an earlier release that needs more fuel than both its limit and 10^10 needed `--unlimited`, until
[a later fix](earlier-bundle-exceeds-replay-fuel.md). Compilation still has no limit.
