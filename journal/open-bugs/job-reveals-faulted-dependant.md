# A job reveals another tenant's dependant of a faulted step

A lookup shows a fault's related key only to the tenants that have reached it. But `RunDriver::apply_faults` compares a run's steps with
the related keys of all tenants. So a tenant that guesses a dependant and runs it learns, at a price of 0, whether another has computed it.

| the guessed step | if no tenant has computed it | otherwise |
| --- | --- | --- |
| has the faulted step as an input | The message names that input, and the next lookup is `not_found`. | The message names the step itself, and the lookup is `determinism_fault`. |
| awaits the faulted step, with a fuel limit of 1 | It exceeds its limit. | It is faulted. |

`crates/node/tests/cluster/billing.rs` has an expected failure for each row.

## A possible fix, not tried

A run could apply a related key only if its tenant has published it, or once the step has an outcome. The publication of that outcome must
still be refused, or P2 fails. `announce_faults` must then also list and disclose the outputs that only inherit a fault.
