# A succeeded job's price depended on the cluster and on other tenants

## Found by

The independent test of the clients.

## Symptom

A job that handles the failure of an awaited thunk cost 2 credits on five workers, and 2,178 on one slot or after another tenant.

## Cause

A nested run ended at its output's first failed input, and charged whatever had settled by then. It also ended at the first abort, so
the same race decided whether the job succeeded.

## Fix

A nested run with an error evaluates every demand, and a failure overrides an abort, as in the evaluator (`progress/demands.rs`). A check
or recomputation still ends early: it has no limits, so another input might never end.

## Test

`awaited_thunk_with_a_failed_input_is_charged_for_its_other_inputs` and
`failed_input_of_an_awaited_thunk_overrides_an_aborted_one_in_either_order` in `crates/node/tests/cluster/prices.rs`.

## Cost

Such an await lasts until the thunk's other inputs have ended or reached their limits. Costs that were recorded earlier stay as they are.
