# An output that the budget withheld could be downloaded

## Found by

The independent test of the core.

## Symptom

A job failed at its budget and paid nothing, but the hash of its answer gave status 200.

## Cause

Workers and the coordinator granted an output to the tenant before the ledger had compared its price with the budget. The log of an
aborted step could show a withheld input too.

## Fix

Under a budget, only the coordinator makes an output durable, once the ledger covers it. A stopped job first finishes that for the
outputs that it pays for. A job waits for the reports of an aborted step's inputs, and reports the abort as the budget's stop if
one of them is withheld.

## Test

`outputs_are_granted_and_returned_exactly_if_the_budget_pays_for_them` and `log_of_an_aborted_step_is_withheld_with_its_input`
in `crates/node/tests/cluster/prices.rs`.

## Cost

A job with a budget ends one round of syncs later.

## After a coordinator's crash

The ledger is not durable. A coordinator granted the outputs that its ledger covered and crashed, and its successor spent the budget on other steps.
In 3 of 12 rounds, 60 to 80 of 100 failed outputs were then readable by their hashes.

| option | verdict |
| --- | --- |
| Let each worker remove what it has granted, as for a cancelled job | That list is in memory, and the crashed coordinator is a worker too. |
| Commit a payment before each batch of grants | It puts log entries on the path of every job with a budget. |
| Remove the outputs after the job's end | The report would precede the removal, and a further crash would lose it. |
| Remove them before the job's end, in a run that is not the first | Chosen. The next run repeats it after a crash. |

The removal finds the outputs by their records. Only the coordinator records a step with inputs under its computation hash, up to 500 ms after it has
settled. So a job with a budget now grants an output only after that record is acknowledged, which can add one round of syncs to its end. If the records are
unreachable, the job still ends, and the sweep removes the outputs.

The test is `outputs_that_a_crashed_coordinator_granted_are_readable_only_if_the_job_returns_them`. It fails without the removal. It passes without
the wait for the record, which was added by reading.
