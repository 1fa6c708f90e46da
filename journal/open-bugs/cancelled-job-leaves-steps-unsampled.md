# A cancelled job leaves some executions unsampled

`tests/known_bugs/core/cancelled-job-leaves-steps-unsampled.py` reproduces the bug. The findings below come from reading the code. No option has been built or tested.

## Cause

A step's report can arrive before the report of one of its inputs. The step then stays unsettled until that input settles.

1. `Billing::charge_report` charges the step's resolved key at once.
2. If the job stops now, `sample_executed_steps` and `group_awaiting_steps` omit the step, because it is unsettled.
3. The next job samples only the hits that it is the first to pay for, so it omits the step too.

Removing the `is_settled` filter is not enough. A pending check requires a settled step, `fork_for_checks` copies only settled outcomes, and an owner exports only settled outcomes to the root.

## Options

- **Charge when the step settles (preferred).** Keep the charges of an unsettled report in a map by step, and append them in `charge_settled_step`, before `Charge::Step`. The next job is then the first to pay, and samples the hit. `withdraw_incomplete_blocks` already withdraws the blocks of unsettled steps. Discarded outcomes, steps with a failed input and the charges of nested runs need a rule, and deferred charges must still count toward the budget. This changes the bills of stopped jobs.
- **Check unsettled steps.** Export them to the root, and let the run of checks evaluate their missing inputs before it requests their checks. Bills stay the same, but a cancelled job may execute more steps.

## Test

In `crates/scheduler/src/progress/tests`, create a chain of two steps with a check rate of 1. Report only the consumer, with a witness and a charge. Assert that the consumer is in `sample_executed_steps` if `take_spending` returns its charge. Then report the producer, and assert that the consumer is sampled and charged once.
